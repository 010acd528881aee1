# K249: a node lists more forwards than it has received, after a lost disk

**Found** by the campaign, through the bound that [K102](K102.md) added: seeds 601025318, 601124521, 601249456 and 601327693.
It is simulated only, open and undiagnosed. The checker's count may be what is wrong.
