# PRESET is release, asan or tsan; see CMakePresets.json.
PRESET ?= release
JOBS ?= $(shell nproc)
# Each cluster test runs etcd, several nodes and a client.
CLUSTER_JOBS ?= $(shell echo $$(( ($(JOBS) + 6) / 4 )))
QUIET_JOBS ?= $(shell echo $$(( ($(JOBS) + 15) / 16 )))
KNOWN_BUG_JOBS ?= $(shell echo $$(( ($(JOBS) + 1) / 2 )))
PYTEST_FLAGS ?=
# `make check` lints the files that differ from this commit.
BASE ?= $(shell git merge-base main HEAD)
# `make soak` starts at this seed, which differs every minute.
FIRST_SEED := $(shell echo $$(( $$(date +%s) / 60 * 100000 )))
SOAK_SEED_COUNT ?= 30000
SOAK_SCENARIO_RUNS ?= 10
SOAK_FUZZ_SECONDS ?= 600
SOAK_HISTORY_SECONDS ?= 600

# Debian's Python packages need Debian's interpreter.
PYTHON := /usr/bin/python3
PYTEST = -m pytest tests/cluster --build-dir=build/$(PRESET) \
           --numprocesses=$(CLUSTER_JOBS) $(PYTEST_FLAGS)
CTEST = ctest --test-dir build/$(PRESET) --parallel $(JOBS) --output-on-failure --no-tests=error
CXX_FILES = $(shell find src bench tests -name '*.cc' -o -name '*.c' -o -name '*.h' | grep -v node_modules)
CHANGED_FILES = $(shell git diff --name-only --diff-filter=d $(BASE); \
                  git ls-files --others --exclude-standard)
NODE_MODULES := $(patsubst %/package-lock.json,%/node_modules/.package-lock.json,\
                  $(wildcard tests/cluster/*/package-lock.json))
CONDA := build/conda
REDIS_6_SERVER := build/redis-6.2/bin/redis-server
REDIS_7_SERVER := build/redis-7.4/bin/redis-server
REDIS_8_SERVER := build/redis/bin/redis-server
# The commit of the last release.
PREVIOUS_RELEASE := 292c9e82
PREVIOUS_BUILD ?= build/$(PREVIOUS_RELEASE)/build/release

.PHONY: all configure demo package check test unit-test cluster-test compatibility-test race-test \
  fuzz known-bug-test soak soak-history soak-seeds soak-scenarios soak-mutations soak-fuzz lint \
  lint-sources upgrade-test format clean
.NOTPARALLEL:

all: configure
	cmake --build build/$(PRESET) --target pinkv pinkv-bench

configure:
	tools/install-packages build
	cmake --preset $(PRESET) --log-level=WARNING

demo: all
	@bench/main-job --build-dir build/$(PRESET) --data-dir build \
	  --shard-size 64MB --members 200000 --transfer-rate 20MB --rate 4000
	@bench/undo-delete --build-dir build/$(PRESET) --data-dir build

package: all
	cpack --config build/$(PRESET)/CPackConfig.cmake -B build/package

# Before each merge.
check: lint-sources
	tools/install-packages test
	cmake --build build/$(PRESET)
	$(CTEST) --exclude-regex '^(Model|Simulator.FixedSeeds)'
	build/$(PRESET)/pinkv-simulator --seeds 1-50 --jobs $(JOBS)
	$(PYTHON) $(PYTEST) -m smoke
	echo $(filter %.cc,$(CHANGED_FILES)) | \
	  xargs --no-run-if-empty -n 1 -P $(JOBS) clang-tidy-22 --quiet -p build/$(PRESET)

test: unit-test cluster-test

unit-test: configure
	tools/install-packages test
	cmake --build build/$(PRESET)
	$(CTEST)

cluster-test: all $(NODE_MODULES)
	tools/install-packages test
	$(PYTHON) $(PYTEST) -m 'not conda and not quiet_machine'
	$(PYTHON) $(PYTEST) -m quiet_machine --numprocesses=$(QUIET_JOBS)

# Compares with Valkey, repeats the client tests with redis-py 7 and valkey-cli, archives to
# SeaweedFS, and imports from Redis.
compatibility-test: all $(NODE_MODULES) $(CONDA)/installed $(REDIS_6_SERVER) $(REDIS_7_SERVER) \
  $(REDIS_8_SERVER)
	tools/install-packages test
	PATH="$(CURDIR)/$(CONDA)/bin:$$PATH" \
	  PYTHONPATH="$(CURDIR)/$(CONDA)/lib/python3.11/site-packages" \
	  REDIS_6_SERVER="$(CURDIR)/$(REDIS_6_SERVER)" REDIS_7_SERVER="$(CURDIR)/$(REDIS_7_SERVER)" \
	  REDIS_8_SERVER="$(CURDIR)/$(REDIS_8_SERVER)" \
	  $(PYTHON) $(PYTEST) -k 'conda or test_stock_clients'

# The known issues, as expected failures. They skip without root.
known-bug-test: all $(NODE_MODULES) $(CONDA)/installed $(REDIS_7_SERVER) $(REDIS_8_SERVER)
	tools/install-packages test faults
	cmake --build build/$(PRESET) --target simulation_test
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

# Before a release. With --keep-going, a part that fails does not stop the others.
soak: upgrade-test soak-history soak-seeds soak-scenarios soak-mutations soak-fuzz

upgrade-test: all $(PREVIOUS_BUILD)/pinkv
	tools/install-packages test
	$(PYTHON) -m pytest tests/cluster/faults/test_upgrade.py --build-dir=build/$(PRESET) \
	  --previous-build-dir=$(PREVIOUS_BUILD) --numprocesses=3 $(PYTEST_FLAGS)

# Needs root.
soak-history: all
	tools/install-packages test faults
	PINKV_BUILD_DIR=build/$(PRESET) PYTHONPATH=tools:tests/known_bugs/support \
	  unshare --net --mount $(PYTHON) tests/soak/mixed_faults.py build/history-$(FIRST_SEED) \
	  --seed $(FIRST_SEED) --duration $(SOAK_HISTORY_SECONDS)

soak-seeds: configure
	cmake --build build/$(PRESET) --target pinkv-simulator
	build/$(PRESET)/pinkv-simulator --jobs $(JOBS) --require-coverage \
	  --seeds $(FIRST_SEED)-$$(( $(FIRST_SEED) + $(SOAK_SEED_COUNT) - 1 ))

soak-scenarios: configure
	cmake --build build/$(PRESET)
	status=0; for seed in $$(seq $(FIRST_SEED) $$(( $(FIRST_SEED) + $(SOAK_SCENARIO_RUNS) - 1 ))); do \
	  echo "PINKV_SCENARIO_SEED=$$seed"; \
	  PINKV_SCENARIO_SEED=$$seed $(CTEST) --progress --label-regex scenario || status=1; \
	done; exit $$status

soak-mutations:
	JOBS=$(JOBS) tests/mutations/run-mutations

soak-fuzz: fuzz
	ls build/fuzz/*_fuzzer | xargs -P $(JOBS) -I FUZZER FUZZER -artifact_prefix=build/fuzz/ \
	  -len_control=0 -timeout=120 -max_total_time=$(SOAK_FUZZ_SECONDS)

lint: lint-sources
	run-clang-tidy-22 -quiet -p build/$(PRESET) -j $(JOBS)

# Everything but clang-tidy, which takes minutes.
lint-sources: configure $(CONDA)/installed
	tools/install-packages lint
	$(CONDA)/bin/ruff format --check
	$(CONDA)/bin/ruff check
	$(PYTHON) -m mypy
	@clang-format-22 --dry-run --Werror $(CXX_FILES)
	tools/check-layers
	for patch in tests/mutations/*.patch; do git apply --check $$patch || exit 1; done

format: $(CONDA)/installed
	tools/install-packages lint
	$(CONDA)/bin/ruff format
	clang-format-22 -i $(CXX_FILES)

clean:
	rm -rf build $(dir $(NODE_MODULES))

%/node_modules/.package-lock.json: %/package-lock.json
	command -v npm > /dev/null || tools/install-packages node
	cd $* && npm ci --ignore-scripts --no-audit --no-fund

$(CONDA)/installed: tools/conda-packages.txt
	@command -v micromamba > /dev/null || { echo "This target needs micromamba on PATH." >&2; false; }
	rm -rf $(CONDA)
	micromamba create --yes --quiet --prefix "$(CURDIR)/$(CONDA)" -c conda-forge --file $<
	touch $@

build/%/build/release/pinkv:
	mkdir -p build/$*
	git archive $* | tar -x -C build/$*
	$(MAKE) -C build/$* all PRESET=release

build/redis-%/bin/redis-server:
	micromamba create --yes --quiet --prefix "$(CURDIR)/build/redis-$*" -c conda-forge redis-server=$*

$(REDIS_8_SERVER):
	micromamba create --yes --quiet --prefix "$(CURDIR)/build/redis" -c conda-forge redis-server=8.8
