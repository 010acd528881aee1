# K258: retransmitted fulfills overflowed the outbox at every connection

**Found by** a model reviewer.

**Symptom.** By reading, no connection to a peer with over 32,768 unsettled fulfills survives. It was not shown on processes: the one attempt timed out
before its fault.

**Cause.** A new session retransmits every unsettled fulfill at once, and an outbox held 32,768 messages. An overflow drops the connection, and the
next one sent the same messages.

**Fix.** Only the limit of 64 MiB remains. A message counts at least its size in memory, so that bound is unchanged.

**Test.** `send_fails_while_the_outbox_is_full`, which queues 262,144 messages. Its earlier version showed the refusal of message 32,769.

**Remains.** 64 MiB hold the retransmissions for about 250,000 unsettled HTLCs with one peer, which take over 60 full channels.
The expected failure `outbox_holds_the_retransmitted_fulfills_of_200_full_channels` queues only the fulfills, of which 441,506 fit. The proofs take the rest.
