// Preloaded into a test's process. While `is_failing` is set, the operating system's generator fails, and the SDK panics.

#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int is_failing;

ssize_t getrandom(void *buffer, size_t length, unsigned flags) {
    if (!is_failing) return syscall(SYS_getrandom, buffer, length, flags);
    errno = EIO;
    return -1;
}
