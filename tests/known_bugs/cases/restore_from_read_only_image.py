"""A backup on a read-only SquashFS mount can be neither verified nor restored.

Promise (R6): "Both only read `DIR`, so it can be on a read-only mount."
Trigger: the backup is archived with mksquashfs and mounted. Requires root and squashfs-tools.
Expected: `restore --verify-only` and `restore` exit 0. Actual: both exit 1 with "Invalid argument".
With --control the directory is a read-only bind mount.
"""

import subprocess

from operator_cluster import Cluster, run_check, run_pinkv


def check_promise(is_control):
    with Cluster(3, 1) as cluster:
        cluster.create_client().execute_command("SET", "cart", "saved")
        backup, image, mount_point = (
            cluster.directory / name for name in ("backup", "image", "mount")
        )
        cluster.run_admin_command("backup", "--output-dir", backup)
        mount_point.mkdir()
        subprocess.run(["mksquashfs", backup, image, "-quiet", "-no-progress"], check=True)
        subprocess.run(
            [
                "mount",
                "-o",
                *(("bind,ro", backup) if is_control else ("loop,ro", image)),
                mount_point,
            ],
            check=True,
        )
        try:
            verification = run_pinkv(
                "restore", "--input-dir", mount_point, "--verify-only", check=False
            )
            restore = cluster.run_admin_command(
                "restore",
                "--input-dir",
                mount_point,
                "--replace",
                "--scratch-dir",
                cluster.directory,
                check=False,
            )
        finally:
            subprocess.run(["umount", mount_point], check=True)
        return bool(verification.returncode or restore.returncode), (
            f"--verify-only exited with {verification.returncode}, restore with "
            f"{restore.returncode}: {restore.stderr!r}"
        )


if __name__ == "__main__":
    run_check(check_promise)
