# PRESET is release, asan or tsan; see CMakePresets.json.
PRESET ?= release
JOBS ?= $(shell nproc)
# Each cluster test runs etcd, several nodes and a client.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 6) / 4 )))
KNOWN_BUG_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
PYTEST_FLAGS ?=

# Debian's Python packages need Debian's interpreter.
PYTHON := /usr/bin/python3
PYTEST = -m pytest tests/cluster --build-dir=build/$(PRESET) \
           --numprocesses=$(CLUSTER_JOBS) $(PYTEST_FLAGS)
CXX_FILES = $(shell find src bench tests -name '*.cc' -o -name '*.c' -o -name '*.h' | grep -v node_modules)
NODE_MODULES := $(patsubst %/package-lock.json,%/node_modules/.package-lock.json,\
                  $(wildcard tests/cluster/*/package-lock.json))
CONDA := build/conda
CONDA_PACKAGES := python=3.11 redis-py=7 ruff=0.16 valkey-server=9.1
REDIS_8_SERVER := build/redis/bin/redis-server

.PHONY: all configure demo package test unit-test cluster-test compatibility-test race-test fuzz \
  known-bug-test lint format clean
.NOTPARALLEL:

all: configure
	cmake --build build/$(PRESET) --target pinkv pinkv-bench

configure:
	tools/install-packages build
	cmake --preset $(PRESET) --log-level=WARNING

demo: all
	@bench/main-job --build-dir build/$(PRESET) --data-dir build \
	  --shard-size 64MB --members 200000 --transfer-rate 20MB --rate 4000

package: all
	cpack --config build/$(PRESET)/CPackConfig.cmake -B build/package

test: unit-test cluster-test

unit-test: configure
	tools/install-packages test
	cmake --build build/$(PRESET)
	ctest --test-dir build/$(PRESET) --parallel $(JOBS) --output-on-failure --no-tests=error

cluster-test: all $(NODE_MODULES)
	tools/install-packages test
	$(PYTHON) $(PYTEST) -m 'not conda'

# Compares with Valkey, and repeats the client tests with redis-py 7 and valkey-cli.
compatibility-test: all $(NODE_MODULES) $(CONDA)/installed
	tools/install-packages test
	PATH="$(CURDIR)/$(CONDA)/bin:$$PATH" \
	  PYTHONPATH="$(CURDIR)/$(CONDA)/lib/python3.11/site-packages" \
	  $(PYTHON) $(PYTEST) -k 'conda or test_stock_clients'

# The README's known issues, as expected failures. They skip without root.
known-bug-test: all $(NODE_MODULES) $(CONDA)/installed $(REDIS_8_SERVER)
	tools/install-packages test faults
	PINKV_BUILD_DIR=build/$(PRESET) REDIS_8_SERVER=$(CURDIR)/$(REDIS_8_SERVER) \
	  $(PYTHON) -m pytest tests/known_bugs -rfsX --numprocesses=$(KNOWN_BUG_JOBS) $(PYTEST_FLAGS)

race-test:
	tools/install-packages test
	$(MAKE) all PRESET=tsan
	$(PYTHON) -m pytest --build-dir=build/tsan $(PYTEST_FLAGS) tests/cluster/test_threads.py

fuzz:
	tools/install-packages test
	$(MAKE) configure PRESET=fuzz
	cmake --build build/fuzz --target fuzzers
	ctest --test-dir build/fuzz -R '^Fuzz' --parallel $(JOBS) --output-on-failure --no-tests=error

lint: configure $(CONDA)/installed
	tools/install-packages lint
	$(CONDA)/bin/ruff format --check
	$(CONDA)/bin/ruff check
	$(PYTHON) -m mypy
	clang-format-22 --dry-run --Werror $(CXX_FILES)
	run-clang-tidy-22 -quiet -p build/$(PRESET) -j $(JOBS)

format: $(CONDA)/installed
	tools/install-packages lint
	$(CONDA)/bin/ruff format
	clang-format-22 -i $(CXX_FILES)

clean:
	rm -rf build $(dir $(NODE_MODULES))

%/node_modules/.package-lock.json: %/package-lock.json
	command -v npm > /dev/null || tools/install-packages node
	cd $* && npm ci --ignore-scripts --no-audit --no-fund

$(CONDA)/installed:
	@command -v micromamba > /dev/null || { echo "This target needs micromamba on PATH." >&2; false; }
	rm -rf $(CONDA)
	micromamba create --yes --quiet --prefix "$(CURDIR)/$(CONDA)" -c conda-forge $(CONDA_PACKAGES)
	touch $@

$(REDIS_8_SERVER):
	micromamba create --yes --quiet --prefix "$(CURDIR)/build/redis" -c conda-forge redis-server=8.8
