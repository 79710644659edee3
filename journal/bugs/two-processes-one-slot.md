# Two controller processes for one slot fenced each other

**Found by** an independent model that tested release 1.2.0: 30 fences in 8 s.

**Cause.** The enclosure let any boot replace its slot's connections, so each process looked like the other's reboot.

**Fix.** It refuses a boot while another one of that slot has an open heartbeat connection and has used it within 250 ms. A boot that holds a reservation
is always admitted, since the duplicate may connect first after the enclosure's restart.

**Test.** `Heartbeats.KeepASecondControllerOutOfTheirSlot`. It was not tried with two real controllers.

**Cost.** A boot within 250 ms of its predecessor's power loss waits for the rest of that time.
