// Preloaded into a node: asks the simulator before each write and sync below the node's data directory.
//
// Each request is one connection to $DUET_DISK_SOCKET. It carries a `struct request` and the file descriptor, and the
// answer is one byte: 0 to proceed, or an errno value. interposer.rs is the other end.

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

enum operation { OPERATION_WRITE, OPERATION_SYNC };

struct request {
    uint64_t operation;
    // The bytes that a write or a truncation changes.
    uint64_t offset, length;
};

// Stands for the descriptor's file position.
static const off64_t CURRENT_OFFSET = -1;

static int is_on_disk(int descriptor) {
    const char *directory = getenv("DUET_DISK_DIRECTORY");
    char link[32], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (!directory || readlink(link, path, sizeof path - 1) < 0) return 0;
    size_t length = strlen(directory);
    return strncmp(path, directory, length) == 0 && (path[length] == '/' || path[length] == '\0');
}

static int connect_to_simulator(int connection) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    snprintf(address.sun_path, sizeof address.sun_path, "%s", getenv("DUET_DISK_SOCKET") ?: "");
    return TEMP_FAILURE_RETRY(connect(connection, (struct sockaddr *)&address, sizeof address));
}

// A connection without a request shows the simulator that the library is loaded.
__attribute__((constructor)) static void announce_library(void) {
    int connection = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    connect_to_simulator(connection);
    close(connection);
}

// Returns the simulator's answer, or the errno value with which the request failed.
static int send_request(int descriptor, struct request request) {
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof descriptor)] = {0};
    struct iovec body = {&request, sizeof request};
    struct msghdr message = {.msg_iov = &body, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    struct cmsghdr *header = CMSG_FIRSTHDR(&message);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    header->cmsg_len = CMSG_LEN(sizeof descriptor);
    memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);

    int connection = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (connection < 0) return errno;
    // This stays the answer if the simulator closes the connection.
    uint8_t answer = EIO;
    if (connect_to_simulator(connection) < 0 || TEMP_FAILURE_RETRY(sendmsg(connection, &message, MSG_NOSIGNAL)) < 0 ||
        TEMP_FAILURE_RETRY(recv(connection, &answer, 1, 0)) < 0) {
        answer = errno;
    }
    close(connection);
    return answer;
}

// Returns whether the operation may proceed, and sets errno if it may not.
static int is_allowed(int descriptor, enum operation operation, off64_t offset, uint64_t length) {
    int saved_errno = errno, error = 0;
    if (is_on_disk(descriptor)) {
        if (offset == CURRENT_OFFSET) offset = lseek64(descriptor, 0, SEEK_CUR);
        error = send_request(descriptor, (struct request){operation, offset, length});
    }
    errno = error ? error : saved_errno;
    return !error;
}

static uint64_t sum_lengths(const struct iovec *buffers, int count) {
    uint64_t length = 0;
    for (int index = 0; index < count; index++) length += buffers[index].iov_len;
    return length;
}

// Calls the definition of `function` that this library hides.
#define CALL_NEXT(function, ...) ((__typeof__(function) *)dlsym(RTLD_NEXT, #function))(__VA_ARGS__)

ssize_t write(int descriptor, const void *bytes, size_t length) {
    if (!is_allowed(descriptor, OPERATION_WRITE, CURRENT_OFFSET, length)) return -1;
    return CALL_NEXT(write, descriptor, bytes, length);
}

ssize_t writev(int descriptor, const struct iovec *buffers, int count) {
    if (!is_allowed(descriptor, OPERATION_WRITE, CURRENT_OFFSET, sum_lengths(buffers, count))) return -1;
    return CALL_NEXT(writev, descriptor, buffers, count);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    if (!is_allowed(descriptor, OPERATION_WRITE, offset, length)) return -1;
    return CALL_NEXT(pwrite64, descriptor, bytes, length, offset);
}

int ftruncate64(int descriptor, off64_t length) {
    if (!is_allowed(descriptor, OPERATION_WRITE, length, INT64_MAX)) return -1;
    return CALL_NEXT(ftruncate64, descriptor, length);
}

int fsync(int descriptor) {
    return is_allowed(descriptor, OPERATION_SYNC, 0, 0) ? CALL_NEXT(fsync, descriptor) : -1;
}

int fdatasync(int descriptor) {
    return is_allowed(descriptor, OPERATION_SYNC, 0, 0) ? CALL_NEXT(fdatasync, descriptor) : -1;
}
