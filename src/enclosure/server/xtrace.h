#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <cstdlib>
#include <ctime>
#include <unordered_map>
namespace xt {
inline uint64_t now() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000ull + t.tv_nsec / 1000; }
inline uint64_t* base() { static uint64_t* p = [] { int f = open("/dev/shm/dk.trace", O_RDWR); return f < 0 ? nullptr : (uint64_t*)mmap(0, 4096 * 16 * 32, 3, MAP_SHARED, f, 0); }(); return p; }
inline void add(int c, uint64_t t0, uint64_t bytes = 0) { if (!base()) return; uint64_t t = now(), *p = base() + (t / 100000 % 4096 * 16 + c) * 4; __sync_fetch_and_add(p, 1); __sync_fetch_and_add(p + 1, t - t0); if (p[2] < t - t0) p[2] = t - t0; __sync_fetch_and_add(p + 3, bytes); }
inline thread_local std::unordered_map<const void*, uint64_t> starts;
}
#define KNOB(n, d) ([] { static long v = getenv(n) ? atol(getenv(n)) : (d); return v; }())
