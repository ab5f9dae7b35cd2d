# Two baselines during an outage

A tester ended ten outages by the incident guide, and twin reversed the fix in four. Each check had its own exception for outages, and each find was a signal without one.
One baseline cannot serve both questions of a stage. "Is this worse than the old value?" decides a reversal. "Is this normal?" decides the completion.

`allowForOutages` therefore judges a stage twice, with the same function. The first judgement compares with the normal state. Only if it objects during an outage does the second run, on evidence without what the outage explains.
The second can reverse. The first can only make the rollout wait, and only once the hosts without the value no longer fail, because a first repaired host often recovers only with further ones.

Options that were rejected by reasoning, without a prototype:

- **A down host's baseline is 100% errors.** A version that fails half of its requests would complete, and its negative difference would hide the errors of healthy hosts in the same mean.
- **Wait at the first excess.** An overloaded first host, a quorum and a cascade all end only with further stages.
- **Reverse for the CPU of another changed service.** A reversal is of the whole rollout, so it restores the outage. The stage waits instead, and the value does not spread.

Two further rules were built and withdrawn. The figures are doubled costs that complete, of 500 on the Google traces, with all hosts down / errors at the full CPU. Before this work they were 23 / 32, and they are now 22 / 34. The second misses the target of 25.

- **Go on despite the CPU of the repaired service,** and give hosts that join a further stage at any wait: 31 / 36. With the CPU kept it was 31 / 38, and without that further stage 23 / 37. With that stage only while the completion's check also waited, it was 29 / 35. So a stage that waits for its CPU gets none.
- **Allow a saturated service the CPU of the requests that it failed,** if its CPU had grown with the old value. With limits of 15% and of a third, 37 and 38 completed after errors at the full CPU.

The price: a harmful version reaches more hosts that were already failing, and is then held, not reversed, if it has repaired one.
`TestSymptomsOfAnOutageReverseNoFixAndHideNoHarm` has a row for each symptom.
