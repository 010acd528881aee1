# Format 5

Four planned changes need bytes in the same two places: claim deadlines, retries of a revealed invoice, payments in parts, and
prepayments. The lock has no spare byte, and the receiver's onion layer is full at 81 bytes. This file settles both layouts once.
It is reasoned, not measured.

## Discriminants

Borsh numbered the variants of 54 stored and wire enums by their order. Two branches that each append a variant would both compile,
and the order of their merges would decide the encoding. Each variant now has its number in the source, so such a merge fails to compile.
The frozen enums of format 1 keep their order.

## The invoice

`Invoice` skipped `lock_kind` in Borsh, because the text and the stored records hold it elsewhere, and `LockKind` defaulted to the plain
lock. The launchers exchanged invoices in Borsh, and so weakened each one.

| option | verdict |
| --- | --- |
| Send the kind beside the invoice between launchers | Fixes one caller. The next encoding has the same fault |
| Encode the kind, and give the records `serialize_with` | Their decoder must still invent a kind |
| **Encode the kind, remove the default, and give the text and the records the type `InvoiceTerms`** | No `Invoice` can exist without its true kind. No stored byte changes |

## Upgrades without a common stop

The handshake compared one version, so every release stopped the whole network. Its first two messages keep their layout, so that a
process of version 4 reports the mismatch. The feature bits are in the signed identity that follows, where they are encrypted.

Type-length-value fields, as in Lightning, were the alternative to appended fields. They allow any subset of fields, at two more bytes each and
with a second decoder beside Borsh. One implementation adds its fields in one order, so a prefix is enough.

The optional discriminants first ran to 255. The test of malformed messages sends bytes of 255 and failed, and garbage of all ones should indeed
close a connection, so the range ends at 254.

## The lock

| bytes | format 4 | format 5 |
| --- | --- | --- |
| 0 to 5 | `swlock` | `swlock` |
| 6 | 0 | The kind: 1 for an attempt, 2 for a reservation, 3 for a part. 0 is the lock of format 4, which has no deadline |
| 7 to 11 | 2, and then the hash | The claim deadline, in ticks. Five bytes last 870 years at 25 ms |
| 12 to 31 | The hash | 20 bytes of the hash, which covers the kind and the deadline |

An opening with a deadline has the tag 2 where the `Option` of its secret had 0 or 1. The kind is implied, and parts have the tag 3.

The lock stays 32 bytes, so no proof, signature or stored channel changes.

## The receiver's layer

Stored updates and offers hold onions of format 4 that must still be peeled after the upgrade, so the packet keeps its 858 bytes and
its layers of 81. A longer last layer would have cost one of the ten hops.

| field | format 4 | for a lock with a deadline |
| --- | ---: | ---: |
| discriminant, payment secret, payment hash, attempt secret | 65 | 65 |
| amount of this HTLC | 8 | |
| expiry | 8 | |
| total of all parts, at most 2^50 | | 7 |
| `payment_id` | | 8 |
| flags | | 1 |

The amount and the expiry only showed that the last forwarder had not lowered them. The total does the former. The hop secret covers the
lock, and so its deadline, which no expiry may precede.

A forwarder's layer has the upfront fee in 7 bytes, and a byte of flags. With no flag set, the bytes are those of format 4. Bit 0 is [`AVOID_SLOW_PEER`](failover.md).

## Prepayments

A prepayment is the difference between the incoming and the outgoing upfront fee. The id of a [voucher](K352.md) takes the top three bytes of the forwarder's expiry, which earlier onions have as zero. A failure's message has
16 bytes, of which the code takes one. A quote takes the next seven, and the last eight stay zero to mark the failing node's layer.
