# A clean installation

A development machine has packages, a locale and a warm compiler cache, which hide missing steps. So the README was followed
in a new root from `debootstrap --variant=minbase bookworm`, with only `git`, `make` and `sudo` added. An unprivileged user
cloned a `file://` URL, with an empty compiler cache. The root was a chroot on 2 cores that other builds shared, so its
waits say nothing about the array.

| Step, at commit 74ce9a0 | Result |
|---|---|
| `make build`, a few commits earlier | Installed 110 packages (670 MB), and took 20 CPU-minutes |
| `make demo` | PASS |
| The quick start, under `bash -e` | PASS, 24,819 operations |
| `make package` | Wrote the package, with one warning |
| `make benchmark` | PASS: 1.5 million operations, no host error, lost write or stale read |
| `apt install ./dyad_*.deb` and `dyad lab benchmark`, in a second such root with no checkout or compiler | PASS: 1.4 million operations |

## Findings

- **The previous release's build never hit the compiler cache**, although nearly all of its sources were unchanged. Without a
  locale, Python exports `LC_CTYPE=C.UTF-8` to its children, and ccache hashes that variable. The first guess, differing paths,
  was wrong: the same build from a shell hit. With `PYTHONCOERCECLOCALE=0`, 210 of 211 compilations hit, and `make package`
  rebuilt that image in 14 s instead of several minutes. The gain shrinks as headers diverge: 30 of 142 hit for 1.0.1, which takes
  6 CPU-minutes. So only `make test-firmware` builds that one.
- The README did not say how long the first build takes.
- `dpkg-shlibdeps` warned because there is no `gcc`. It is now given Clang.
- The console tests need `chromium-sandbox` if an unprivileged user cannot create user namespaces. They also need `localhost`
  in `/etc/hosts`, which an installer or a container runtime writes, but `debootstrap` does not.

Of the tests, only those of the command line, the console and NVMe authentication ran in that root.

## Release 1.2.0

After a `git pull`, the demo, the quick start, `make package` and `make benchmark` passed again in that root.

`make test-systemd` failed on 2 CPUs, half of what it needs: a controller's process ended during the third step, and its log was
not kept. The same root and package then passed all 19 steps on an 8-core VM.
