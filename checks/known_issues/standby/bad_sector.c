/* Fails each read and pread64 of the second sector of a file whose path contains $BAD_SECTOR_PATH_SUBSTRING with EIO.
   A read that starts before that sector returns the bytes up to it. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define SECTOR_BYTES 4096

/* Returns how many of `length` bytes at `offset` are readable, or -1. */
static ssize_t limit_length(int descriptor, off_t offset, size_t length) {
    if (offset < 0 || offset >= 2 * SECTOR_BYTES || offset + length <= SECTOR_BYTES) return length;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("BAD_SECTOR_PATH_SUBSTRING"))) return length;
    return offset < SECTOR_BYTES ? SECTOR_BYTES - offset : -1;
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    ssize_t (*real_read)(int, void *, size_t) = dlsym(RTLD_NEXT, "read");
    ssize_t limit = limit_length(descriptor, lseek(descriptor, 0, SEEK_CUR), length);
    return limit < 0 ? (errno = EIO, -1) : real_read(descriptor, buffer, limit);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    ssize_t (*real_pread)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    ssize_t limit = limit_length(descriptor, offset, length);
    return limit < 0 ? (errno = EIO, -1) : real_pread(descriptor, buffer, limit, offset);
}
