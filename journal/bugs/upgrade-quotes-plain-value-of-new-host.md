# upgrade-quotes-plain-value-of-new-host

- Found by: a tester of config files (a model), as a regression of [the styles](../value-styles.md).
- Symptom: 0.5.0 pushed a mapping and left its `ssl: no` on every host. After the upgrade, a new host with the same image gets `ssl: "no"`.
- Cause: An empty style counted as "quoted", also where an earlier release had committed or reported the value.
- Fix: A new file is compared with the current reports of the other hosts. A request says whether it reports styles, and the file stays as it is while only older agents have the value.
- Tests: `TestNewHostKeepsThePlainValueThatTheOtherHostsHave` and `TestNewHostKeepsAPlainValueWhileTheOtherAgentsReportNoStyles` of `test/pushsim`.
- Cost: The optional field `reports_styles` in requests and in the records of hosts.
