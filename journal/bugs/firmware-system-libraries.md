# Stored firmware depended on the distribution's C++ libraries

Found by an independent model that tested the operator's tools.

## Symptom

Once the libraries whose sonames change with each release of the distribution were gone, a controller failed at every boot.

## Cause

An image held a dynamically linked `dyad-controller`. A package's dependencies cover only its own image, not the stored ones.

## Options

| Option | Result |
|---|---|
| Link statically | Debian 12 has no static library of cpp-httplib, and its header lacks the implementation |
| Tell apt never to remove those libraries | Not built. It does not help a newly installed spare that fetches an older image |
| Let the supervisor unpack libraries | Not built. It needs a new image format, which installed supervisors cannot read |
| Put a launcher in the image | Chosen |

## Fix

`dyad-firmware` contains the controller and its libraries. It copies them to memory files, and executes the controller with the
libraries in `LD_PRELOAD`, so the dynamic linker searches for none of them. The image format is unchanged. Libraries with a stable
ABI, OpenSSL among them, stay the machine's, so that they get its security updates. Images that are already released cannot be changed.

## Test

`test_firmware_boots_after_the_libraries_of_its_build_are_gone` fails on the old image and passes.

## Cost

The image grew from 3.1 to 6.4 MB, and each controller keeps the launcher and its own copy of the libraries in memory. `--describe`
took 31 ms of CPU time instead of 17 ms, in one run on a busy machine. A fix in a bundled library now needs a new image.
