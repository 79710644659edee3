# Importing a certificate without locking clients out

Every profile pins the array's self-signed certificate, and does not check its names. An operator's certificate expires, and is renewed every few months.

| Option | Outcome |
|---|---|
| Replace the pinned certificate, through `stage`, `fetch` and `commit` | Rejected on paper. Each renewal must reach every workstation first, and an expiry locks out the command that would renew it |
| Trust the chain's authority in the profile | Unsafe as the client was: without a check of names, any server of that authority would get the token |
| Keep both certificates, and select by the TLS server name | Chosen. `dyad` asks for the built-in one, and everything else gets the imported one |

The import adds the chain to the profile's file for `curl` and Prometheus. So the client now checks the IP address of any
certificate that is not itself in that file.

OpenSSL's PEM reader needs each marker at the start of a line. The import finds the blocks itself, so that UTF-16, indentation
and files joined without a line end work, and passes the DER to OpenSSL.
