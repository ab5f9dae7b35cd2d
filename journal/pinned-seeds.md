# The faults behind the simulator's pinned seeds

One generator draws a history's operations and its messages' delays, so any change of the product's messages gives a seed another history. 76d6016a was one such change.
Storing the operations was rejected: most of these faults also need one order of messages. Searching new seeds was rejected too, because they would be lost in the same way.

A developer (a model) read the commit of each pinned seed. Many had only corrected the checker, and others came with a scripted case.
For the remaining rules, it removed each in a build and ran the scripted tests. Of nine that it tried, they noticed one, in `TestHostThatMovesAndLosesItsAgentsDataShowsDrift`.
`TestRulesThatSeedsHaveFound` now has a case for each of 13 rules, which fails without its rule; `test/pushsim/mutation_test.go` has those mutations.

One mutation, that of `isRestored` in `computeWrite` (seeds 700680, 700932 and 800100), fails no test. Its case checks only the files.
The rule of seeds 402730, 404348 and 603448 was replaced by that of `Host.Writes`. The seeds stay as further random histories.
