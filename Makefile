# Short names for the usual jobs. Each installs the Debian packages that it lacks.
PYTHON := /usr/bin/python3
JOBS := $(shell nproc)
# An end-to-end test starts several processes, but waits much of the time.
WORKERS := $(shell echo $$(( $(JOBS) / 2 + 1 )))
# Relocating the sanitizers' tables would cost each process 80 MB, and a test starts dozens.
SANITIZE := -DLAGGARD_SANITIZE=address,undefined -DCMAKE_CXX_FLAGS_RELEASE=-O1 -DLAGGARD_BENCH=OFF \
            -DCMAKE_EXE_LINKER_FLAGS=-no-pie

# $(call compile,FOLDER,FLAGS,TARGET) builds TARGET in FOLDER, and $(call check,FOLDER) tests it.
compile = cmake -S . -B $(1) -G Ninja --log-level=WARNING $(2) && \
          cmake --build $(1) -j $(JOBS) --target $(3)
check = status=0; \
        ctest --test-dir $(1) -j $(JOBS) --output-on-failure --output-junit results/ctest.xml || status=1; \
        LAGGARD=$(1)/laggard $(PYTHON) -m pytest -q --durations 5 --junitxml $(1)/results/pytest.xml \
            --dist loadgroup -n $(WORKERS) --ignore tests/portable --ignore tests/bugs tests && exit $$status

# conda-forge's newest compilers and libraries, for glibc 2.28. A Fortran module suits only the
# compiler that made it, so the tarball has its source instead.
CONDA := micromamba run --prefix $(CURDIR)/build-conda/tarball
TARBALL := -DCMAKE_INSTALL_LIBDIR=lib -DLAGGARD_FORTRAN=OFF -DLAGGARD_BENCH=OFF
SHIPPED := laggard laggard_static laggard_mpi laggard_kokkos laggard_python

.PHONY: build demo tarball test faults bugs controls golden portable sanitize lint style tidy clean \
        build-tests build-sanitized build-portable build-aarch64 conda-packages tidy-folder

build:
	packages/install build
	$(call compile,build,-DLAGGARD_TESTS=OFF,all)

demo: build
	rm -f build/demo.lag
	build/laggard simulate --pattern tidewater --ranks 4096 --steps 256 --verify --out build/demo.lag
	build/laggard report build/demo.lag

tarball:
	packages/install-conda tarball
	$(CONDA) sh -c '$(call compile,build-tarball,$$CMAKE_ARGS $(TARBALL),$(SHIPPED))'
	mkdir -p build
	$(CONDA) python packaging/tarball.py build-tarball build/laggard.tar.gz

test: build-tests
	$(call check,build)

faults bugs:
	.ci/run $@

controls:
	.ci/run --control bugs

golden:
	packages/install build test lint
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) tests/codec_builds.sh

portable: build-portable build-aarch64
	$(PYTHON) -m pytest -q -n $(WORKERS) --junitxml build-tarball/results/pytest.xml tests/portable

sanitize: build-sanitized
	$(call check,build-sanitize)

lint: style tidy

style:
	packages/install lint test
	.ci/style

tidy:
	.ci/run $@

# The rest are steps of the targets above, which .ci/run schedules apart.
build-tests:
	packages/install build test
	$(call compile,build,-DLAGGARD_TESTS=ON,all)

build-sanitized:
	packages/install build test
	$(call compile,build-sanitize,$(SANITIZE),all)

conda-packages:
	packages/install-conda tarball openmpi python3.8 python3.10 python3.12 python3.13 python3.15 torch

build-portable: conda-packages tarball
	packages/install build test portable
	$(CONDA) cmake --build build-tarball -j $(JOBS) --target codec_test

build-aarch64:
	packages/install build portable
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) tests/portable/build_for_aarch64.sh

tidy-folder:
	packages/install build test lint
	$(call compile,build-lint,,messages)

clean:
	rm -rf build build-*
