# Requires: cc
# Racy: the failure depends on timing
"""An erasure's `fdatasync` consumes the write error of a concurrent commit, which is then acknowledged and lost.

Linux reports a writeback error once for each open file description (mm/filemap.c, `file_check_and_advance_wb_err`).
`FileDisk` gives all threads one descriptor for each file. The maintenance thread syncs the last segment after an
erasure (maintenance/erasure.rs), while the commit thread writes and syncs the same segment (log/writer.rs).

A real device error needs privileges, so a preloaded library (compiled here with `cc`) models that kernel rule: the
writeback of one frame fails, and each descriptor reports it once, to the first `fdatasync` that ends.

Steps:
1. Start a device without relays under the library, and publish a post in a public feed.
2. Delete the post. The library holds the maintenance thread's `fdatasync` of the segment until the next frame is
written.
3. Publish a second post. The writeback of its frame fails, and the held `fdatasync` ends first.
4. Kill the daemon, drop the page whose writeback failed unless the store has written it again, and restart.

Expected: the commit sees the error and writes the frame again, so the acknowledged post is in the timeline.
With the bug: only "maintenance of the store failed" is logged, the API returns 200, and the post is gone after the
restart.

`--control` injects the same writeback error without an erasure.
"""

import os
import subprocess
import sys
import time

from harness import ApiError, Network, require, wait_until

IS_CONTROL = "--control" in sys.argv
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static volatile int error_sequence, is_sync_held, seen_sequences[4096];
static off_t failed_offset = -1;

static char *build_path(char *buffer, const char *name) {
    sprintf(buffer, "%s/%s", getenv("FAULT_DIRECTORY"), name);
    return buffer;
}

static int is_segment(int descriptor, char *path) {
    char link[64];
    sprintf(link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, 1023);
    path[length < 0 ? 0 : length] = 0;
    return length > 4 && !strcmp(path + length - 4, ".log") && strstr(path, "/store/");
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
    char path[1024], buffer[1024];
    ssize_t result = syscall(SYS_pwrite64, descriptor, data, length, offset);
    if (!is_segment(descriptor, path) || !memmem(data, length, "second post", 11)) return result;
    pthread_mutex_lock(&lock);
    if (!unlink(build_path(buffer, "fail-writeback"))) {
        FILE *file = fopen(build_path(buffer, "lost-range"), "w");
        fprintf(file, "%lld %zu %s", (long long)offset, length, path);
        fclose(file);
        failed_offset = offset;
        error_sequence++;
    } else if (offset == failed_offset) {
        unlink(build_path(buffer, "lost-range"));
    }
    pthread_mutex_unlock(&lock);
    return result;
}

int fdatasync(int descriptor) {
    char path[1024], buffer[1024], thread_name[16];
    if (!is_segment(descriptor, path)) return syscall(SYS_fdatasync, descriptor);
    prctl(PR_GET_NAME, thread_name);
    int is_held = !strncmp(thread_name, "tangle-maint", 12) && !unlink(build_path(buffer, "hold-sync"));
    if (is_held) {
        is_sync_held = 1;
        close(creat(build_path(buffer, "sync-is-held"), 0600));
        for (int count = 0; count < 5000 && !error_sequence; count++) usleep(1000);
    }
    while (!is_held && is_sync_held && error_sequence) usleep(1000);
    int result = syscall(SYS_fdatasync, descriptor);
    pthread_mutex_lock(&lock);
    if (seen_sequences[descriptor] != error_sequence) {
        seen_sequences[descriptor] = error_sequence;
        result = -1;
    }
    pthread_mutex_unlock(&lock);
    if (is_held) is_sync_held = 0;
    if (result) errno = EIO;
    return result;
}
"""

with Network(1) as network:
    directory = network.directory
    (directory / "fault.c").write_text(LIBRARY_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", directory / "fault.so", directory / "fault.c"], check=True)
    device = network.start_device("--name", "author")
    device.kill()
    os.environ.update(LD_PRELOAD=str(directory / "fault.so"), FAULT_DIRECTORY=str(directory))
    device.start()
    del os.environ["LD_PRELOAD"]

    feed = device.create_feed("notes", is_public=True)
    first_post = device.publish_post(feed, "first post " * 20)
    if not IS_CONTROL:
        (directory / "hold-sync").touch()
        device.call("DELETE", f"/posts/{first_post}")
        # A fixed store may not sync the last segment on the maintenance thread at all.
        start_time = time.monotonic()
        wait_until(lambda: (directory / "sync-is-held").exists() or time.monotonic() - start_time > 5, "the erasure")
    (directory / "fail-writeback").touch()
    try:
        second_post = device.publish_post(feed, "second post")
    except ApiError as error:
        print(f"the post was not acknowledged: {error}")
        sys.exit(0)
    require(not (directory / "fail-writeback").exists(), "the library has not injected the error")
    device.kill()

    if (directory / "lost-range").exists():
        offset, length, path = (directory / "lost-range").read_text().split(" ", 2)
        with open(path, "r+b") as segment:
            segment.seek(int(offset))
            # The disk still has the padding that the frame was to overwrite.
            segment.write(b"\xa5" * int(length))
    print("log:", *(line for line in open(f"{device.data_directory}.log") if "WARN" in line or "ERROR" in line), end="")
    device.start()
    is_present = second_post in device.read_post_ids(feed)
    print(f"\nthe acknowledged post is in the timeline after the restart: {is_present}")
    sys.exit(0 if is_present else 1)
