# Testing splices

A model tester that did not write splices read them for ways to lose funds, and reviewed the checks that came with them.
