#include "tools/cli/redis_options.h"

namespace pinkv {

CLI::Option* AddRedisOptions(CLI::App& command, const std::string& url_option,
                             RedisLocationFlags& flags) {
  CLI::Option* url = command
                         .add_option(url_option, flags.url,
                                     "redis://[USER@]HOST:PORT[,HOST:PORT], or rediss:// for TLS")
                         ->type_name("URL");
  const auto add_file_option = [&](const std::string& name, std::string& path,
                                   const std::string& description) {
    return command.add_option(name, path, description)->check(CLI::ExistingFile);
  };
  add_file_option("--redis-password-file", flags.password_file,
                  "Password of that user (or PINKV_REDIS_PASSWORD)");
  add_file_option("--redis-tls-ca-file", flags.tls_ca_file,
                  "Authorities that sign Redis' certificates (default: the system's)");
  CLI::Option* certificate =
      add_file_option("--redis-tls-cert-file", flags.tls_cert_file, "Client certificate for Redis");
  CLI::Option* key = add_file_option("--redis-tls-key-file", flags.tls_key_file,
                                     "Private key of that certificate");
  certificate->needs(key);
  key->needs(certificate);
  return url;
}

}  // namespace pinkv
