// A FUSE passthrough whose reads, writes and syncs block while the file FLAG_PATH exists. Metadata
// operations still succeed, as they do from the kernel's caches over a hung block device.
// Usage: blocking_file_system BACKING_DIRECTORY MOUNT_POINT FLAG_PATH
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <errno.h>
#include <fuse.h>
#include <stdio.h>
#include <unistd.h>

static int root_fd;
static const char* flag_path;

static void wait_until_unblocked(void) {
  while (access(flag_path, F_OK) == 0) usleep(20000);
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
  wait_until_unblocked();
  return convert_result(pread(file->fh, data, size, offset));
}
static int write_file(const char* path, const char* data, size_t size, off_t offset,
                      struct fuse_file_info* file) {
  wait_until_unblocked();
  return convert_result(pwrite(file->fh, data, size, offset));
}
static int sync_file(const char* path, int is_data_only, struct fuse_file_info* file) {
  wait_until_unblocked();
  return 0;
}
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
  flag_path = argv[3];
  char* arguments[] = {argv[0], "-f", "-o", "max_threads=1000", argv[2]};
  return fuse_main(5, arguments, &operations, NULL);
}
