# Onion and pathfinding

## One ephemeral key per hop

Sphinx carries one ephemeral key and blinds it at each hop. That is two scalar multiplications to peel a layer, and at 28 µs
each the second would be three quarters again of a saturated hub's whole cost per forward (38 µs). Carrying a fresh key for
each hop inside the previous layer needs one, for 32 more bytes per hop. We did not benchmark `fiber-sphinx`: it uses
secp256k1 with blinding, so it needs those two multiplications, on a slower curve.

Rejected without measuring: caching the secret between a sender and a hop. It would remove nearly all onion cost, but the hop
could then tell which payments come from one sender.

## Search

A plain Dijkstra search settles most of a hub-heavy graph before it reaches the target. The search is bidirectional, with
three changes that were made together:

- Every edge costs at least one hop's cost, so the search can stop when the two frontiers plus that cost reach the best path.
  That saves the last and widest level.
- It expands the side that has scanned fewer edges, not fewer nodes, so it avoids a hub while the other side is cheap.
- It reads 20-byte approximate edges. The exact policy is read only for the route found; if the route fails the exact check,
  that channel is excluded and the search repeats.

Pathfinding was 2% of the CPU in a 2,000-node run, so there is no route cache: it would take private memory in every node.
