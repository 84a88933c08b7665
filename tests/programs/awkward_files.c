/* Preloaded, it makes local files behave like those of some parallel and network file systems.
 * AWKWARD lists how:
 *
 *   locks   flock is not implemented, except in /dev/shm
 *   local   flock always succeeds, as it does for two hosts under Lustre's localflock
 *   links   there are no hard links, and folders cannot be synced
 *   misses  a .lag file seems missing until the current folder is opened, as NFS caches a miss
 *   close   while the file $AWKWARD_TRIGGER exists, closing a written file of a run reports EIO
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))

static int folder_was_opened;

static int lacks(const char* what) {
  const char* list = getenv("AWKWARD");
  return list != NULL && strstr(list, what) != NULL;
}

static int fail(int cause) {
  errno = cause;
  return -1;
}

static int path_has(int descriptor, const char* part) {
  char name[32];
  char path[PATH_MAX] = {0};
  snprintf(name, sizeof name, "/proc/self/fd/%d", descriptor);
  return readlink(name, path, sizeof path - 1) > 0 && strstr(path, part) != NULL;
}

static int seems_missing(const char* path) {
  const char* ending = strrchr(path, '.');
  return lacks("misses") && !folder_was_opened && ending != NULL && strcmp(ending, ".lag") == 0;
}

int flock(int descriptor, int operation) {
  if (lacks("locks") && !path_has(descriptor, "/dev/shm/")) return fail(ENOSYS);
  return lacks("local") ? 0 : NEXT(flock)(descriptor, operation);
}

int statfs(const char* path, struct statfs* facts) {
  const int result = NEXT(statfs)(path, facts);
  if (result == 0 && lacks("local")) facts->f_type = 0x0bd00bd0; /* Lustre */
  return result;
}

int link(const char* from, const char* to) {
  return lacks("links") ? fail(EPERM) : NEXT(link)(from, to);
}

int fdatasync(int descriptor) {
  struct stat facts;
  if (lacks("links") && fstat(descriptor, &facts) == 0 && S_ISDIR(facts.st_mode)) {
    return fail(EINVAL);
  }
  return NEXT(fdatasync)(descriptor);
}

DIR* opendir(const char* path) {
  char folder[PATH_MAX];
  char current[PATH_MAX];
  if (realpath(path, folder) != NULL && getcwd(current, sizeof current) != NULL) {
    folder_was_opened |= strcmp(folder, current) == 0;
  }
  return NEXT(opendir)(path);
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = (flags & O_CREAT) != 0 ? va_arg(rest, int) : 0;
  va_end(rest);
  if ((flags & O_CREAT) == 0 && seems_missing(path)) return fail(ENOENT);
  return NEXT(open)(path, flags, mode);
}

int stat(const char* path, struct stat* facts) {
  return seems_missing(path) ? fail(ENOENT) : NEXT(stat)(path, facts);
}

int close(int descriptor) {
  const char* trigger = getenv("AWKWARD_TRIGGER");
  const int fails = lacks("close") && trigger != NULL && access(trigger, F_OK) == 0 &&
                    (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY &&
                    path_has(descriptor, "/runs/");
  const int result = NEXT(close)(descriptor);
  return fails ? fail(EIO) : result;
}
