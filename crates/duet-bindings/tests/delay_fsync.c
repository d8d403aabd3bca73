// Delays each fsync of a regular file by 3 s while DELAY_FSYNC is set.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    struct stat status;
    if (getenv("DELAY_FSYNC") && !fstat(descriptor, &status) && S_ISREG(status.st_mode)) sleep(3);
    return syscall(SYS_fsync, descriptor);
}
