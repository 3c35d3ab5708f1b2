# Larkspur's size, target by target

## The questions for ten machines

One machine has no real links, and its ten nodes share one disk.

1. [Ten machines](ten-machines.md) saved 1.35 times what a8e91248 did, and half of what plain TCP carried. Which resource runs out, and does today's build reach 1.5?
2. With 40 million records and a cold index they saved 30,000 writes a second, before the last fix. Do they save 40,000 now, and is the limit the leader's disk?
