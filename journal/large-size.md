# The large size on separate machines

## Questions that one machine cannot answer

A one-core worker of 4 GiB holds the four logs of one scenario, and one machine has the memory of 30 such workers. The 50 scenarios need more holders than that.

1. On 100 machines: do two recordings and their logs stay on their holders, and which runs set the wait of a narrow change?
2. On 1,000: do the leader and the distribution keep up, and what does a failed tenth add to a burst that has all the cores that it can use?
3. On 500, after the fixes that question 2 led to: when does the same burst end, and what do the same narrow changes wait without slow workers?
