#pragma once

// IF_ASAN and IF_TSAN expand to their arguments only in a build with that sanitizer.

#if __has_feature(address_sanitizer)
#include <sanitizer/asan_interface.h>
#define IF_ASAN(...) __VA_ARGS__
#else
#define IF_ASAN(...)
#endif

#if __has_feature(thread_sanitizer)
#include <sanitizer/linux_syscall_hooks.h>
#include <sanitizer/tsan_interface.h>
#define IF_TSAN(...) __VA_ARGS__
#else
#define IF_TSAN(...)
#endif
