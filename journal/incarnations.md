# One process for each node

## Problem

The ledger kept each node's owner in memory, and no peer knew of it. A node that was cut off from the ledger alone went on beside a
copy of itself. On real processes it lost 3 to 8 of 100 held payments, and one key was both `failed` and `settled`. A restart of the
ledger forgot the owner, so an old copy passed for current, or displaced the healthy original.

## Options

All were judged on paper, and the chosen one in the model and the campaign.

| option | verdict |
| --- | --- |
| A lease alone: a process without one stops | Simple, but a ledger outage of a few seconds stops the whole network |
| The incarnation inside each proof's sequence | A stale proof would outrank the true one |
| Peers store the highest incarnation on disk | A write before each `Reestablish`, and a restored peer must ask the ledger anyway |
| Peers keep it in memory, and always ask the ledger before their first session | Chosen. Nothing is stored, and there is one path |

The ledger stores each grant with its signature, so 5,000 subscriptions after a failover cost it no signing.

## Details that came from listing crashes

- A node can crash between the ledger's grant and its own record of the verdict. Its next start would find its own id as the owner,
  and forget that it had missed a grant. The ledger therefore stores the verdict, as `base_incarnation`.
- A freed lock proves the end of the last process that wrote this disk, and of no other. A refused copy that is started again must
  not conclude that the original has ended, so each stored instance id has its own flag.
- We first meant to drop the challenge, and let any heartbeat of the owner refuse a newcomer. A heartbeat that a killed process
  left in the ledger's socket would then refuse its legitimate successor, which exits for good.
- The old process can still pay through a peer that knows no better. The lost period therefore stays open until every channel is
  verified, or until the old process's last heartbeat is too old for it to use any channel.

## Rollbacks of memory

The first version marked the disk as stale and restarted. An independent review found that this gave a peer with one withheld
signature a restart on demand, after which it could drop exposed HTLCs from its proof. The restart now goes through a WAL entry
that names the channel. Each channel can cause one, and the new process trusts peers no more than the old one did. The price is
that an honest peer's channel can stay down until the HTLCs of the snapshot have expired.

## Wrong guess

We believed that a fork always implies a missed grant, and wanted to withdraw stored releases only then. A return to a memory
snapshot forks without a grant, so every stale disk withdraws them.

## The lease after a restore

At first only an intact disk could prove that its last process had ended, so every restore waited for the lease of 5 s. That
looked harmless, since a real restore takes longer. `random-faults` then failed on 32 cores: seven nodes had wrong balances, and
all seven had lost a disk. The likely cause is that the wait widens the window in which a peer's own disk loss finds a channel not
yet rebuilt. Victims also kept only 73.5%, against 81 to 85% before.

The scenario was not respaced. Each process now locks a file in tmpfs, named after its data directory, and writes its instance id
there. Whoever takes that lock knows that the previous holder has ended, whatever happened to the disk. The same
seed then passed: every channel was active within 379 ms, and victims kept 86.5%. A clone of a running virtual machine has a copy of
that file, so a restart inside the clone skips the lease although the original lives. Peers still fence the original.

The same run had 901 results that were `outcome_unknown` later than the audit allowed. A lost period now lasts until every channel
is verified, because a superseded process may still be paying, and the audit's limit of 1 s after the restart predates that. It now
counts that second from the first time at which the node, the peer and the ledger are all up.
