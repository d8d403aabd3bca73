// Preloaded by checks/missing-syncs: skips each sync of a path that matches the glob $SKIPPED_PATHS, if its type is
// $SKIPPED_TYPE ("file" or "directory"). The effect is that of deleting the call from the source.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int sync_unless_skipped(const char *function_name, int descriptor) {
    char link[32], path[PATH_MAX] = "";
    struct stat status;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && fstat(descriptor, &status) == 0 &&
        strcmp(getenv("SKIPPED_TYPE"), S_ISDIR(status.st_mode) ? "directory" : "file") == 0 &&
        fnmatch(getenv("SKIPPED_PATHS"), path, 0) == 0) {
        return 0;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, function_name))(descriptor);
}

int fsync(int descriptor) { return sync_unless_skipped("fsync", descriptor); }

int fdatasync(int descriptor) { return sync_unless_skipped("fdatasync", descriptor); }
