// A FUSE passthrough whose reads and writes together get at most the bytes per second that the file
// RATE_PATH contains. Without that file there is no limit.
// Usage: throttled_file_system BACKING_DIRECTORY MOUNT_POINT RATE_PATH
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <errno.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static int root_fd;
static const char* rate_path;

static void wait_for_bandwidth(size_t byte_count) {
  static const double kBurstSeconds = 0.05;
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  static double busy_until;
  double bytes_per_second = 0;
  FILE* file = fopen(rate_path, "r");
  if (!file) return;
  const int field_count = fscanf(file, "%lf", &bytes_per_second);
  fclose(file);
  if (field_count != 1) return;
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  const double now = time.tv_sec + time.tv_nsec / 1e9;
  pthread_mutex_lock(&mutex);
  if (busy_until < now - kBurstSeconds) busy_until = now - kBurstSeconds;
  const double end_time = busy_until += byte_count / bytes_per_second;
  pthread_mutex_unlock(&mutex);
  if (end_time > now) usleep((end_time - now) * 1e6);
}
static const char* make_relative(const char* path) { return path[1] ? path + 1 : "."; }
static int convert_result(long result) { return result < 0 ? -errno : result; }

static int get_attributes(const char* path, struct stat* result, struct fuse_file_info* file) {
  return convert_result(file ? fstat(file->fh, result)
                             : fstatat(root_fd, make_relative(path), result, 0));
}
static int get_statistics(const char* path, struct statvfs* result) {
  return convert_result(fstatvfs(root_fd, result));
}
static int read_directory(const char* path, void* buffer, fuse_fill_dir_t add_entry, off_t offset,
                          struct fuse_file_info* file, enum fuse_readdir_flags flags) {
  DIR* directory = fdopendir(openat(root_fd, make_relative(path), O_DIRECTORY));
  if (!directory) return -ENOENT;
  for (struct dirent* entry; (entry = readdir(directory));)
    add_entry(buffer, entry->d_name, NULL, 0, 0);
  return closedir(directory);
}
static int create_file(const char* path, mode_t mode, struct fuse_file_info* file) {
  const int fd = openat(root_fd, make_relative(path), file->flags & ~O_DIRECT, mode);
  file->fh = fd;
  return fd < 0 ? -errno : 0;
}
static int open_file(const char* path, struct fuse_file_info* file) {
  return create_file(path, 0, file);
}
static int read_file(const char* path, char* data, size_t size, off_t offset,
                     struct fuse_file_info* file) {
  wait_for_bandwidth(size);
  return convert_result(pread(file->fh, data, size, offset));
}
static int write_file(const char* path, const char* data, size_t size, off_t offset,
                      struct fuse_file_info* file) {
  wait_for_bandwidth(size);
  return convert_result(pwrite(file->fh, data, size, offset));
}
static int sync_file(const char* path, int is_data_only, struct fuse_file_info* file) { return 0; }
static int allocate_space(const char* path, int mode, off_t offset, off_t size,
                          struct fuse_file_info* file) {
  return convert_result(fallocate(file->fh, mode, offset, size));
}
static int truncate_file(const char* path, off_t size, struct fuse_file_info* file) {
  return file ? convert_result(ftruncate(file->fh, size)) : -ENOSYS;
}
static int release_file(const char* path, struct fuse_file_info* file) { return close(file->fh); }
static int rename_path(const char* old_path, const char* new_path, unsigned flags) {
  return convert_result(
      renameat2(root_fd, make_relative(old_path), root_fd, make_relative(new_path), flags));
}
static int create_directory(const char* path, mode_t mode) {
  return convert_result(mkdirat(root_fd, make_relative(path), mode));
}
static int remove_file(const char* path) {
  return convert_result(unlinkat(root_fd, make_relative(path), 0));
}
static int remove_directory(const char* path) {
  return convert_result(unlinkat(root_fd, make_relative(path), AT_REMOVEDIR));
}

int main(int argc, char** argv) {
  static const struct fuse_operations operations = {.getattr = get_attributes,
                                                    .statfs = get_statistics,
                                                    .readdir = read_directory,
                                                    .create = create_file,
                                                    .open = open_file,
                                                    .read = read_file,
                                                    .write = write_file,
                                                    .fsync = sync_file,
                                                    .fsyncdir = sync_file,
                                                    .fallocate = allocate_space,
                                                    .truncate = truncate_file,
                                                    .release = release_file,
                                                    .rename = rename_path,
                                                    .mkdir = create_directory,
                                                    .unlink = remove_file,
                                                    .rmdir = remove_directory};
  root_fd = open(argv[1], O_DIRECTORY);
  rate_path = argv[3];
  char* arguments[] = {argv[0], "-f", "-o", "max_threads=1000", argv[2]};
  return fuse_main(5, arguments, &operations, NULL);
}
