// A preload library that shifts the wall clock. The offset in seconds is the size of the file CLOCK_OFFSET_FILE, which
// a test can change atomically. It is negative if CLOCK_OFFSET_IS_NEGATIVE is set.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) {
        const char *path = getenv("CLOCK_OFFSET_FILE");
        struct stat metadata;
        if (path != NULL && stat(path, &metadata) == 0) {
            time->tv_sec += getenv("CLOCK_OFFSET_IS_NEGATIVE") == NULL ? metadata.st_size : -metadata.st_size;
        }
    }
    return result;
}
