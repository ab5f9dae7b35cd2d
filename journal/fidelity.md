# Fidelity

## Problem

If the configured controllers are not those that ran during the recording, the control scales by itself and every verdict describes
another fleet. `twin snapshot check` must reveal that.

## Measurements

Mean utilization error in points, and in brackets the services over 2 points:

| Fleet | Autoscaler off, as in the recording | Inferred defaults | Wrong: target 0.5, minimum 1 host |
|---|---|---|---|
| Google 2011 jobs, 251 services | 0.00 (0) | 0.00 (0) | 18.69 (209) |
| NAB CloudWatch, 5 | 0.00 (0) | 0.00 (0) | 23.94 (3) |
| PetShop, 39 | 0.00 (0) | 0.00 (0) | 9.88 (36) |

The zeros are weak evidence. These [public series](public-data-fleets.md) have constant membership, and the model replays their
demand, so utilization can differ only if a controller acts. The generated reference fleet has recorded scaling and failures: 0.01 points,
1 of 3,000 services over 2 points (2.71), a host count error of 0.23%, and 116 repairs for 116 recorded failures.

## Choices

- The fleet's error is not weighted by hosts, or 1% of the services would decide it.
- Measuring utilization executes every tick of every service, over 100 times the events of a quiet run. So only the `no-fault` verdict
  carries fidelity, from one cached run per snapshot. A subset without a staged, fault-free scenario shows none.
