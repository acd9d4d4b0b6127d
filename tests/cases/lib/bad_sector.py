"""Makes one sector of a store unreadable, or overwrites it with zeros."""

import subprocess
from pathlib import Path

SECTOR_BYTES = 512

SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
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
/* Cached reads make the preadv2 system call without the C library. If it is unsupported, they use pread64. */
__attribute__((constructor)) static void disable_preadv2(void) {
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_preadv2, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof instructions / sizeof *instructions, instructions};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program)) abort();
}
"""


def find_sector(data_directory: Path, text: str) -> tuple[Path, int]:
    """Returns the file of the log that contains text, and the offset of the first sector that starts inside text."""
    needle = text.encode()
    paths = (path for path in data_directory.rglob("*") if path.suffix in (".log", ".pack"))
    path = next(path for path in paths if needle in path.read_bytes())
    return path, (path.read_bytes().index(needle) // SECTOR_BYTES + 1) * SECTOR_BYTES


def zero_sector(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(SECTOR_BYTES))


def build_fault_environment(build_directory: Path, path: Path, offset: int) -> dict[str, str]:
    """Returns the environment variables with which each read of the sector at offset fails with EIO. Needs cc."""
    library_path = build_directory / "bad_sector.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-"], input=SHIM_SOURCE, text=True, check=True)
    return {"LD_PRELOAD": str(library_path), "BAD_INODE": str(path.stat().st_ino), "BAD_OFFSET": str(offset)}
