install(FILES alerts.yml dashboard.json pinkv.toml DESTINATION share/pinkv)
install(FILES ../clients/pinkv_celery.py DESTINATION share/pinkv/python)
install(FILES ../README.md DESTINATION share/doc/pinkv)
install(DIRECTORY ../docs DESTINATION share/doc/pinkv)

# Only the package has these, since they name absolute paths.
install(FILES pinkv.toml DESTINATION /etc/pinkv COMPONENT service EXCLUDE_FROM_ALL)
install(FILES pinkv.service DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "pinkv maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Sharded, replicated key-value store for Redis Cluster clients")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "adduser, libc6 (>= 2.36), libcurl4, liblua5.1-0, libssl3, lua-bitop, lua-cjson")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
