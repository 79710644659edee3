# Entry points for users and CI. CMake and Ninja do the building.

PYTHON := /usr/bin/python3
DYAD := build/bin/dyad

.PHONY: build firmware package demo benchmark fuzz lint clean
.PHONY: test test-packages build-tests test-known-issues test-database test-asan test-tsan test-systemd
.NOTPARALLEL:

# Puts the programs in build/bin/.
build:
	scripts/install-packages scripts/packages-build.txt
	cmake --preset release --log-level=WARNING
	ninja -C build

# Writes build/firmware/current.img, next.img and previous.img.
firmware: build
	scripts/build-firmware

# Writes build/dyad_VERSION_ARCHITECTURE.deb.
package: firmware
	packaging/build-package build build

# Runs verified load through a crash, a swap, an upgrade, two failed drives and a restored snapshot.
demo: firmware
	$(DYAD) lab run scenarios/demo.toml

# Runs the reference load. Example: make benchmark BENCHMARK_FLAGS="--scale 1 --cycles 20"
benchmark: firmware
	$(DYAD) lab benchmark $(BENCHMARK_FLAGS)

test-packages:
	scripts/install-packages scripts/packages-build.txt scripts/packages-test.txt

build-tests: test-packages build
	ninja -C build unit_tests

# Examples: make test PYTEST_FLAGS="-k cut", make test CHECK_FLAGS="asan lint --forbid-skips"
test: test-packages
	scripts/run-checks test $(CHECK_FLAGS) --pytest-flags $(PYTEST_FLAGS)

# Runs the case of every known issue, including the slow ones. It needs root.
test-known-issues: build-tests firmware
	$(PYTHON) -m pytest -m '' tests/known_issues

# Runs PostgreSQL in a Linux guest through drive failures, a controller swap and snapshots.
test-database: test-packages firmware
	$(PYTHON) -m pytest -m slow -n 2 -rP tests/conformance/guest

# Runs the unit, fuzz and simulator tests under AddressSanitizer and UndefinedBehaviorSanitizer.
test-asan: test-packages
	scripts/run-checks asan

# Runs multi-core controllers and an enclosure under ThreadSanitizer.
test-tsan: build-tests
	cmake --preset tsan --log-level=WARNING
	ninja -C build-tsan dyad-controller dyad-enclosure
	scripts/run-tsan-test

# Follows the installation guide and the runbooks in QEMU guests with systemd. It needs root.
# With PREVIOUS_PACKAGE, a package of release 1.3.0 with this build's key, it upgrades from that.
test-systemd: test-packages firmware
	rm -rf build/systemd/run build/systemd/*.deb
	mkdir -p build/systemd
	packaging/build-package build build/systemd
	tests/package/build-root build/systemd/root build/systemd/*.deb
	PYTHONPATH=tests unshare --net --pid --fork --kill-child --mount-proc \
	  $(PYTHON) -m package.systemd_check build/systemd/root build/systemd/*.deb build/systemd/run \
	  $(if $(PREVIOUS_PACKAGE),--previous-package $(PREVIOUS_PACKAGE))

# Runs libFuzzer. Example: make fuzz FUZZ_SECONDS=600 FUZZ_TARGETS="nvme journal"
FUZZ_SECONDS := 45
fuzz: test-packages
	cmake --preset asan --log-level=WARNING
	ninja -C build-asan dyad-fuzz
	scripts/run-fuzzers $(FUZZ_SECONDS) $(FUZZ_TARGETS)

lint: test-packages
	scripts/run-checks lint

clean:
	rm -rf build build-asan build-tsan
