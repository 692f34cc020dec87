"""Promise: a standby needs only the store, and stays 1 to 3 s behind. Slots become outdated only
after a gap, a restore or a recovery in the source (docs/standby.md).

Trigger: the standby's file:// mount is absent for 20 s, as during a remount. The source keeps
archiving. A symbolic link stands for the mount, and then names an empty directory.
Expected: the standby continues from its position. Actual: it durably marks the slots as outdated,
and loads the snapshot and all log since then again. In the control the mount fails with an error.
"""

import time

from multi_host_cluster import run_script
from object_store_support import (
    create_cluster,
    create_directory,
    get_standby_status,
    wait_until_caught_up,
    write_keys,
)


def replace_link(link, target):
    link.with_suffix(".new").symlink_to(target)
    link.with_suffix(".new").replace(link)


def check_promise(arguments):
    directory = create_directory()
    export, mount_point, link = directory / "export", directory / "empty", directory / "mount"
    mount_point.mkdir()
    replace_link(link, export)
    with create_cluster(2) as east, create_cluster() as west:
        east.run_admin_command("archive", "start", "--url", f"file://{export}/east", "--wait")
        west.run_admin_command("standby", "start", "--url", f"file://{link}/east", "--wait")
        write_keys(east, [f"order{index}" for index in range(200)], "paid")
        wait_until_caught_up(west)
        # A link to itself fails each call with ELOOP.
        replace_link(link, link if arguments.control else mount_point)
        time.sleep(20)
        replace_link(link, export)
        status = get_standby_status(west)
        wait_until_caught_up(west)
        slot_count = sum(last - first + 1 for first, last in status["outdated_slots"])
        return slot_count > 0, f"{slot_count} slots were outdated when the mount returned"


run_script(check_promise)
