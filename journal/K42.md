# K42: a cheater beside a lost disk returns a channel to an older state

It is open. [K32](K32.md) has the proof: a cheater can send exactly what an honest peer sends after its own loss.
