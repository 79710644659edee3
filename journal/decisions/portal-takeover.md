# Portal takeover

## Problem

A host with Linux's defaults finds a silent controller only by its keep-alive timer. `dyad-host --linux-defaults` waited
8.1 to 8.4 s after a power loss, although the array had taken over after about 125 ms. Experiments outside the firmware
had shown the remedy: add all lost addresses, announce them, and send one SYN-ACK and four FIN-ACKs per connection.

## Decisions

**Nothing that changes the network outlives its reason.** The first design had a fenced or booting controller delete its
own addresses. It was not built: a kill between the deletion and the restoration loses them, release 1.2.0 cannot bind
without them, and deleting a primary address deletes its secondaries and routes. Instead:

- An own address stays configured, and nftables drops its ARP and neighbor discovery packets. The tables have the flag
  `owner`, so they end with the process.
- An adopted address is a /32 or /128 with a kernel lifetime of 3 s.
- The owner withholds an address on evidence that expires: the holder's announcements, or its report on the mirror session.
  This also covers a hung or isolated controller, which cannot read that it is fenced.

**IPv6 needs `nodad`.** A rebooted machine would find its address at the partner and mark it `dadfailed`. Repairing that
means deleting and adding it, so the address is refused instead, and the status says why.

**Add, listen, announce, in two requests.** `IP_FREEBIND` on every listener would have hidden the warning `listen_failed`.
The second local round trip took 0.1 to 0.3 ms in the logs.

**A separate service.** The supervisor runs the controller with `NoNewPrivileges` and no capabilities. libmnl and libnftables
are linked only into `dyad-portals`, so a firmware image needs no new library.

**Connections are reset by descriptor.** The control thread duplicates it, checks its addresses, and calls
`connect(AF_UNSPEC)`. That covers both protocols and their handshakes, and the RST leaves before the address is removed.

**An adopted iSCSI port is `non-optimized`, not `standby`.** It keeps its number and group, and reports the groups as the
survivor's own ports do. So a host that follows priorities has no I/O on it at the return, and a host with one path still
works. A host that stays on it pays its login delay once more. `standby` before the return would remove that, and is not built.

## Measurements

`PYTHONPATH=tests python3 -m measure_portal_takeover`: 96 volumes, 400 op/s, `--linux-defaults`, IPv4, alternating runs on
2 shared cores with a load average of 3 to 10. The figures are each run's longest wait, in ms.

| Fault | With takeover | `dyad-portals` killed |
|---|---|---|
| Power loss | 122, 133, 157, 172, 202 | 8105, 8177, 8181, 8255, 8327 |
| Hang of all processes | 116, 141, 149, 149, 184 | 8158, 8174, 8265, 8297, 8318 |
| Loss of the carrier | 69, 99, 104, 141, 142 | 8187, 8199, 8211, 8238, 8374 |

Not measured: full load, kernel initiators, and more than a few connections.

## What failed

At first, `dyad-portals` ignored announcements of an own address until its controller had been silent for 1 s. When a
controller hung within 1.3 s of its start, its machine was still announcing the addresses, and won the host's ARP entry
back. The host connected to the hung kernel and stayed there, in 2 of 6 runs. A request now outweighs announcements for
only 100 ms, which is less than any takeover takes. Then 6 of 6 runs passed.

The first campaign with `--network-namespaces --seed 7 --cycles 20` timed out in `check-access`. The takeover had reset the
access probe's association, and the lab's initiator completes no admin command after a reset. The probe now completes them
itself. The same campaign then passed, with 19 takeovers and a longest wait of 585 ms.
