# Requires: cc
"""One unreadable sector near the end of the log keeps the only manage device from revoking a key. Needs cc.

Steps, with 3 relays:
1. The phone publishes 40 saved posts of 2,000 bytes, and is killed. The relays have all of its posts.
2. A preloaded library fails each read of one 512-byte sector in the second to last post with EIO.
3. Run `doctor --repair` without space for the copy, which must leave no file.
4. Run `device revoke`, `doctor`, `doctor --repair`, `device revoke` again and `export` on the phone.

Expected: the revocation succeeds, at the latest after `doctor --repair`. A read error alone must not count as
damage.
With the bug: every command exits 1 because the store does not open.
--control overwrites the sector with zeros, and injects no error.
"""

import os
import subprocess
import sys

from harness import Network, find_binary, require

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
SECTOR_BYTES = 512

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Returns how many bytes precede the bad sector, at most count, or -1 if offset is inside it. */
static ssize_t limit_read(int descriptor, off_t offset, size_t count) {
    struct stat status;
    off_t start = atoll(getenv("BAD_OFFSET"));
    if (fstat(descriptor, &status) || !S_ISREG(status.st_mode) || status.st_ino != strtoull(getenv("BAD_INODE"), 0, 10)) return count;
    if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
    if (offset >= start + 512 || offset + count <= start) return count;
    if (offset < start) return start - offset;
    errno = EIO;
    return -1;
}
/* With IS_DISK_FULL, a large write stores its first sector and fails. */
ssize_t pwrite64(int descriptor, const void *buffer, size_t count, off64_t offset) {
    if (!getenv("IS_DISK_FULL") || count <= 4096) return syscall(SYS_pwrite64, descriptor, buffer, count, offset);
    syscall(SYS_pwrite64, descriptor, buffer, 512, offset);
    errno = ENOSPC;
    return -1;
}
ssize_t read(int descriptor, void *buffer, size_t count) {
    ssize_t limit = limit_read(descriptor, -1, count);
    return limit < 0 ? -1 : syscall(SYS_read, descriptor, buffer, limit);
}
ssize_t pread64(int descriptor, void *buffer, size_t count, off64_t offset) {
    ssize_t limit = limit_read(descriptor, offset, count);
    return limit < 0 ? -1 : syscall(SYS_pread64, descriptor, buffer, limit, offset);
}
"""

with Network(3) as network:
    phone = network.create_person("Owner")
    laptop = network.link_device(phone)
    feed = phone.create_feed("Garden", is_public=True)
    texts = [os.urandom(1000).hex() for _ in range(40)]
    for text in texts:
        phone.publish_post(feed, text, wait_saved=True)
    phone.kill()
    needle = texts[-2].encode()
    log_path = next(path for path in phone.data_directory.rglob("*") if path.is_file() and needle in path.read_bytes())
    offset = (log_path.read_bytes().index(needle) // SECTOR_BYTES + 1) * SECTOR_BYTES
    environment = dict(os.environ)
    if "--control" in sys.argv:
        with open(log_path, "r+b") as log_file:
            log_file.seek(offset)
            log_file.write(bytes(SECTOR_BYTES))
    else:
        library_path = network.directory / "bad_sector.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-"], input=SHIM_SOURCE, text=True, check=True
        )
        environment.update(LD_PRELOAD=str(library_path), BAD_INODE=str(log_path.stat().st_ino), BAD_OFFSET=str(offset))
        file_names = set(os.listdir(log_path.parent))
        command = [find_binary("tangle"), "doctor", "--repair", "--data-dir", phone.data_directory]
        result = subprocess.run(command, env=environment | {"IS_DISK_FULL": "1"}, capture_output=True, text=True)
        new_names = set(os.listdir(log_path.parent)) - file_names
        require(not new_names, f"a repair on a full disk left {new_names}: {result.stderr}")
        require(f"needs {log_path.stat().st_size} bytes" in result.stderr, f"the error has no size: {result.stderr}")
    revocation = ["device", "revoke", laptop.key]
    for arguments in (
        revocation,
        ["doctor"],
        ["doctor", "--repair"],
        revocation,
        ["export", str(network.directory / "export")],
    ):
        command = [find_binary("tangle"), *arguments, "--data-dir", phone.data_directory]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
        print(f"{arguments[:2]} exited {result.returncode}: {' '.join(result.stderr.split())[:260]}")
    require(laptop.get_status()["is_revoked"], "the laptop is not revoked, expected is_revoked")
