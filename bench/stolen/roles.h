/* The processor clocks of the `laggard` processes on this machine. */
#pragma once

#include <dirent.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kMostRoles = 64 };

static struct {
  int pid;
  clockid_t clock;
  int64_t used_us;
  char name[16];
} roles[kMostRoles];
static int role_count;

static int64_t read_us(clockid_t clock) {
  struct timespec now;
  return clock_gettime(clock, &now) ? -1 : now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void find_roles(int (*counts)(int pid)) {
  DIR* processes = opendir("/proc");
  for (struct dirent* entry; (entry = readdir(processes)) && role_count < kMostRoles;) {
    int pid = atoi(entry->d_name), known = pid == 0;
    for (int i = 0; i < role_count; ++i) known |= roles[i].pid == pid;
    char path[64], words[512] = "";
    snprintf(path, sizeof path, "/proc/%d/cmdline", pid);
    FILE* file = known || !counts(pid) ? NULL : fopen(path, "r");
    if (!file) continue;
    const size_t length = fread(words, 1, sizeof words - 2, file);
    fclose(file);
    const char* slash = strrchr(words, '/');
    if (!length || strcmp(slash ? slash + 1 : words, "laggard") != 0) continue;
    if (clock_getcpuclockid(pid, &roles[role_count].clock)) continue;
    roles[role_count].pid = pid;
    snprintf(roles[role_count++].name, sizeof roles->name, "%.15s", words + strlen(words) + 1);
  }
  closedir(processes);
}
