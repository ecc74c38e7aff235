# Certificates, passwords and rights

All of this is reasoned, not measured, unless it says so.

**Peers are known by name.** TLS usually checks a host, but addresses may change after founding, and nodes can share a
machine. So a certificate's subject names its node, both ends check that, and the name in the peer greeting must match.
Hosts are in the certificate too, for stock clients. A key lives in the same file as its certificate, so a reload
cannot catch half a pair. One certificate for all nodes would be simpler, but no node could then be told from another.

**Passwords are generated, so their hash can be fast.** A slow hash lets a stranger spend the node's CPU.

| option | cost of a wrong guess | what goes wrong |
| --- | --- | --- |
| bcrypt or Argon2, unlimited | 50 to 100 ms | twenty guesses a second take a core |
| the same, one at a time, remembering successes | bounded | a restarted node remembers nothing, so a stranger who fills the queue keeps every real client out |
| SHA-256 of a chosen password | under 1 µs | a leaked file gives up weak passwords |
| **SHA-256 of 130 random bits** | under 1 µs | nobody can choose a password |

The users are services and a few operators, who keep passwords in files anyway. The last needs no queue, cache or lockout.

**Rights are checked against a pointer.** The policy is immutable and swapped whole. A command costs one atomic load and
a comparison, and a scan of the user's few prefixes. A changed pointer makes the connection look its user up again, so
a removed user is out at their next command.

**Users are a file, not data.** In the store they would spread by themselves, but a region that is cut off or still
starting could not say who may log in, and the operator could be locked out when most needed.

**The tools' login travels in the context.** Every command reaches nodes through a few dial sites, far below its flags.
The console uses the same route to ask other nodes with its viewer's own password, so a node needs no user of its own.
The Go client, which is public, takes plain options.
