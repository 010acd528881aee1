# The serial part of a forward

## Problem

A hub's rate is that of its driver thread, which took about 12 µs for each forward. The goal of 250,000 a second allows 4.
No function had over 5% of the profile, and most of the time was cache misses and the allocator.
