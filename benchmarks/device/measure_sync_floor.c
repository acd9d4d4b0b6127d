// Prints the CPU time in µs of a timer wake-up, a 400-byte overwrite and its fdatasync, in the new file PATH.
#include <fcntl.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

enum { ITERATION_COUNT = 120, INTERVAL_US = 30000, POST_BYTES = 400 };

static double read_cpu_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int argument_count, char **arguments) {
    static char buffer[ITERATION_COUNT * POST_BYTES];
    if (argument_count != 2) return fputs("usage: measure_sync_floor PATH\n", stderr), 2;
    const char *path = arguments[1];
    int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0600);
    if (file < 0 || write(file, buffer, sizeof buffer) < 0 || fsync(file)) return perror(path), 1;
    double start_us = read_cpu_us();
    for (int index = 0; index < ITERATION_COUNT; index++) {
        usleep(INTERVAL_US);
        if (pwrite(file, buffer, POST_BYTES, index * POST_BYTES) < 0 || fdatasync(file)) return perror(path), 1;
    }
    printf("%.1f\n", (read_cpu_us() - start_us) / ITERATION_COUNT);
    return unlink(path);
}
