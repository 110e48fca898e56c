# Everything runs inside a conda environment that the first command creates.
ENV_DIR ?= $(CURDIR)/.env
BUILD_DIR ?= build
SANITIZE ?=
# `program` leaves out the tests, and the packages that only they need.
PACKAGES ?= all
CONDA ?= $(firstword $(shell command -v micromamba mamba conda))

ifneq ($(words $(ENV_DIR)),1)
$(error ENV_DIR must be a path with no spaces, and is '$(ENV_DIR)')
endif
override ENV_DIR := $(abspath $(ENV_DIR))

export PATH := $(ENV_DIR)/bin:$(PATH)
export CCACHE_SLOPPINESS := pch_defines,time_macros
export AWS_EC2_METADATA_DISABLED := true

.PHONY: all everything configure demo dist wheel bench lint format always
.PHONY: test test-cpp test-python sanitize sanitize-build sanitize-kernel

all: configure
	cmake --build $(BUILD_DIR) --target nearjoin

# The program, the tests and the benchmarks.
everything: configure
	cmake --build $(BUILD_DIR)

# The script compares contents, since a fresh clone's environment.yml is newer than any environment.
$(ENV_DIR)/.ready: always
	@scripts/create-environment.sh '$(CONDA)' '$(ENV_DIR)' $(PACKAGES)

configure: $(BUILD_DIR)/build.ninja

$(BUILD_DIR)/build.ninja: $(ENV_DIR)/.ready
	cmake -S . -B $(BUILD_DIR) -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_PREFIX_PATH=$(ENV_DIR) \
	  -DCMAKE_C_COMPILER=clang -DCMAKE_CXX_COMPILER=clang++ -DNEARJOIN_SANITIZE=$(SANITIZE) \
	  $(if $(filter all,$(PACKAGES)),-DCMAKE_CXX_COMPILER_LAUNCHER=ccache,-DNEARJOIN_TESTS=OFF)

demo: all
	scripts/demo.sh $(BUILD_DIR)/bin/nearjoin $(BUILD_DIR)/demo

dist: all
	name=nearjoin-$$($(BUILD_DIR)/bin/nearjoin --version | cut -d' ' -f2)-linux-$$(uname -m) && \
	rm -rf dist/$$name && cmake --install $(BUILD_DIR) --prefix dist/$$name > /dev/null && \
	strip dist/$$name/bin/* dist/$$name/lib/* && \
	tar -czf dist/$$name.tar.gz --owner=0 --group=0 -C dist $$name && echo dist/$$name.tar.gz

wheel: $(ENV_DIR)/.ready
	ENV_DIR=$(ENV_DIR) pip wheel --no-deps --no-build-isolation --wheel-dir dist .

# The peers bring their own NumPy, Arrow and BLAS, so they get an environment of their own.
PEERS_DIR ?= $(BUILD_DIR)/peers
BENCH ?= exact --faiss-every 16

$(PEERS_DIR)/.ready: bench/requirements.txt | $(ENV_DIR)/.ready
	python -m venv $(PEERS_DIR)
	$(PEERS_DIR)/bin/pip install --quiet --requirement $<
	touch $@

bench: all $(PEERS_DIR)/.ready
	CONDA=$(CONDA) $(PEERS_DIR)/bin/python -m bench $(BENCH) --binary $(BUILD_DIR)/bin/nearjoin

test: test-cpp test-python

test-cpp: everything
	ctest --test-dir $(BUILD_DIR) --output-on-failure --parallel

test-python: everything
	NEARJOIN_BIN=$(abspath $(BUILD_DIR))/bin/nearjoin pytest -q --numprocesses auto --maxprocesses 8 --dist worksteal

SANITIZED_TESTS = $(wildcard $(patsubst %,tests/e2e/*/test_%.py,join join_options approx index_build index_refresh recovery)) faults

sanitize-build:
	$(MAKE) configure BUILD_DIR=build-asan SANITIZE=address,undefined
	cmake --build build-asan --target nearjoin kernel_test

sanitize-kernel: sanitize-build
	scripts/sanitize.sh build-asan kernel_test tests/e2e/joins/test_kernel_paths.py

sanitize: sanitize-kernel
	cmake --build build-asan --target ivf_test job_test
	scripts/sanitize.sh build-asan ivf_test job_test $(SANITIZED_TESTS)
	$(MAKE) BUILD_DIR=build-tsan SANITIZE=thread
	scripts/sanitize.sh build-tsan $(SANITIZED_TESTS)

CXX_FILES = $(shell find src tests bench -name '*.cc' -o -name '*.h')

lint: everything
	clang-format --dry-run --Werror $(CXX_FILES)
	run-clang-tidy -quiet -p $(BUILD_DIR) $(abspath $(filter %.cc,$(CXX_FILES)))
	ruff check .
	ruff format --check .
	mypy

format: $(ENV_DIR)/.ready
	clang-format -i $(CXX_FILES)
	ruff format .
