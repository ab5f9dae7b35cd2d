# review-misses-outside-deployers-and-imports

Leads of a developer (a model), all reproduced. In each case `twin review` exited with 0 after a cut of replicas that it had not rehearsed.

| Case | Cause | Fix |
|---|---|---|
| An Application or a script outside the reviewed directory gives a chart values, or is itself edited | Only the directory was searched. | Deployers, programs and tools' files of the whole repository count if they name the directory. |
| A constant of a Python, JavaScript, Ruby or Go program that runs Helm, or of a module that it imports | Only a shell's variables were followed. | Every line of such a program and of its local imports counts, as do the scripts that run it. |
| An argument of a remote Terraform module | Only local resources made a program deploy. | Any remote module may deploy. |

- Also fixed: after the approval of only unrendered files, the next step was `twin rollout start`.
- Tests: `TestDeployersOutsideTheReviewedDirectoryCount`, `TestModulesOfADeployingProgramNeedAnApproval`, `TestApprovalOfAnUnrenderedFileBindsToTheRevisions`.
- Cost: A review reads the repository's programs once, and its other files too if it runs in a subdirectory. Terraform with a remote module needs an approval or an `ignore` entry, also if it deploys no workload.
