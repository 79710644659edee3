# Entry points for users and CI. CMake and Ninja do the building.

PYTHON := /usr/bin/python3
DYAD := build/bin/dyad

.PHONY: build firmware demo benchmark test build-tests lint clean
.NOTPARALLEL:

# Puts the programs in build/bin/.
build:
	scripts/install-packages scripts/packages-build.txt
	cmake --preset release --log-level=WARNING
	ninja -C build

# Writes build/firmware/current.img and previous.img.
firmware: build
	scripts/build-firmware

# Runs verified load through a crash, a swap, an upgrade and a rollback.
demo: firmware
	$(DYAD) lab run scenarios/demo.toml

# Runs the reference load. Example: make benchmark BENCHMARK_FLAGS="--scale 1 --cycles 20"
benchmark: firmware
	$(DYAD) lab benchmark $(BENCHMARK_FLAGS)

build-tests: build
	scripts/install-packages scripts/packages-test.txt
	ninja -C build unit_tests

# Example: make test PYTEST_FLAGS="-k cut"
test: build-tests firmware
	ctest --test-dir build --output-on-failure --no-tests=error --parallel $(shell nproc)
	$(PYTHON) -m pytest $(PYTEST_FLAGS)

lint: build-tests
	scripts/lint

clean:
	rm -rf build build-asan build-tsan
