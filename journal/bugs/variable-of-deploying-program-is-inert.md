# variable-of-deploying-program-is-inert

- Found by: a tester of verdicts (a model), at 3d7a6e8a.
- Got: An edit of variables.tf that cuts a helm_release from 6 replicas to 1 exits with 0; so do an edit of a sourced env.sh, and of a variable that reaches helm --set through a second variable.
- Cause: isInert and listDeployingLines in internal/fleet/render/inert.go judge each file alone, and follow one assignment. All .tf files of a directory are one program.
- Fix: Scripts that name each other, and Terraform's files of a directory and its local modules, are one program. Variables are followed through it at any depth.
- Test: TestInertEditsAreJudgedByContent.
- Cost: Each edit of Terraform in a program that deploys needs an approval. An edit of a script reads all scripts of both revisions. Imports of other languages are not followed.
