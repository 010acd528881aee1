# K64: the documents contradict each other

**Found by** a model reviewer, who listed 20 contradictions. Each was settled against the code.

| id | subject | what holds | change |
| --- | --- | --- | --- |
| C1 | One idempotency key at two processes | It can give two payments | api.md. The bug is [K21](K21.md) |
| C2 | `pay` and `outcome_unknown` | The call returns the `pending` payment | The client's docs. `examples/pay.py` exits with 4, not as for a failure |
| C3 | Irreversible reloads | Lower limits need a restart. Only a revocation is irreversible | Code: [K162](K162.md) |
| C4 | Upgrading a pair | One member at a time, only within a protocol version | standby.md |
| C5 | Paying without the ledger | For 1,008 ticks, or until a restart | Code: [K95](K95.md). operating.md |
| C6 | A replayed onion | It costs funds only next to a cheater or a second lost disk (K32, K42) | architecture.md |
| C7 | Who may connect | Also the peer of a closed channel | operating.md |
| C8 | Untrusted peers | A receiver also needs the ledger before the HTLC expires | SECURITY.md |
| C9 | Slow honest HTLCs | They cost no standing | Code: [K145](K145.md) |
| C10 | A revoked token after a recovery | The ledger stores the generation | Code: [K163](K163.md) |
| C11 | Exit status 2 | Also a second process, which a restart must not repeat | Code: [K105](K105.md). The example unit |
| C12 | One process for each seed | Apart from its standby, to which a stopping primary hands over | operating.md, the OpenAPI document |
| C13 | The size of results | Those of unexpired invoices can exceed the limit | operating.md |
| C14 | Repeated nonces | Those of opens and transfers are permanent. Others are kept for 4,096 transactions | ledger.md |
| C15 | A heartbeat interval above the lease | The node requests a heartbeat when it needs the lease | scaling.md |
| C16 | The end of the lost period | When no earlier process can act | glossary.md |
| C17 | When an upfront fee is booked | When the forward ends | operating.md |
| C18 | `observe_only` | A reload applies it | operating.md |
| C19 | Which backup to restore | The newest, taken after the last start | operating.md |
| C20 | The lease | The node uses 4.5 s of it | The changelog, and the 503 of `cancel` in api.md |

It cost nothing, and has no test of its own.
