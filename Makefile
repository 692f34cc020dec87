# PRESET is release, asan or tsan; see CMakePresets.json.
PRESET ?= release
JOBS ?= $(shell nproc)
# Debian's Python packages need Debian's interpreter.
PYTHON := /usr/bin/python3
CXX_FILES = $(shell find src bench tests -name '*.cc' -o -name '*.h' | grep -v node_modules)

.PHONY: all configure test unit-test lint format clean
.NOTPARALLEL:

all: configure
	cmake --build build/$(PRESET) --target pinkv pinkv-bench

configure:
	tools/install-packages build
	cmake --preset $(PRESET) --log-level=WARNING

test: unit-test

unit-test: configure
	tools/install-packages test
	cmake --build build/$(PRESET)
	ctest --test-dir build/$(PRESET) --parallel $(JOBS) --output-on-failure --no-tests=error

lint: configure
	tools/install-packages lint
	clang-format-22 --dry-run --Werror $(CXX_FILES)
	run-clang-tidy-22 -quiet -p build/$(PRESET) -j $(JOBS)

format:
	clang-format-22 -i $(CXX_FILES)

clean:
	rm -rf build
