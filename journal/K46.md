# K46: a restored copy reports `cancelled` for an invoice that another payer has paid

**Found** by a model reviewer, in seed 510652138 of `2e94297`. It is open.

Directed tests with an unsynced acceptance, a second payer and a restore did not show it, with either lock kind, with a running or an
ended hold. The invoice became `outcome_unknown`. In the seed, the accepted HTLC expires one tick before the restored node starts.
