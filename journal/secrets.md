# Secrets without a migration, and a key without a protocol

## The key

Released clusters have no key for secrets, and nodes that join later need the same one.

| Option | |
|---|---|
| A random key in the root's log | It would lie on the disks that it protects. |
| A random key that nodes fetch from their peers | Needs an agreement on who makes it, and a rule for two keys after a recovery. |
| **Derive it from the authority's key** | Built. Whoever issues credentials makes the same key, at any time, and there is nothing new to keep safe. The operator of a released cluster must copy one file to each node, and the key cannot be rotated. |

## The cipher

A change that is repeated with its `Idempotency-Key` is recognised by its digest. With a random nonce each attempt would
be another change, and get `key_reused`. AES-SIV is deterministic, and gives away only that a secret has the same value
as before.

## The stored revision

A revision is encoded by position inside generations, changes and log entries, and its digest is in receipts. A new
variant of each of those types would have spread over the catalog. But a revision starts with its routes, and always has
one, so an empty list was free to announce a second layout. Revisions with no secret and no sticky header keep their
bytes, and nothing is migrated.

## TLS on the same ports

A second port for TLS would have changed every released configuration. A listener looks at the first byte instead. The
member's certificate serves until the operator installs one, so a released cluster has TLS as soon as it is upgraded.
Services answer two labels below the domain, where one wildcard cannot reach them all, so certificates are files named by
host, read when a client asks, and not one pair in the configuration.
