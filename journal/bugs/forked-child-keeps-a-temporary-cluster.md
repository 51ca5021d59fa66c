# A forked child keeps the temporary cluster of its killed parent

- Found by: an independent tester (a model) of the clients, as a lead from the code of 0.5.0.
- Symptom: After SIGKILL of a program with a `multiprocessing.Pool`, its cluster ran for as long as any child.
- Cause: The cluster stops when its standard input closes, and each child had a copy of that pipe.
- Fix: A child closes its copy after the fork.
- Test: `test_forked_child_does_not_keep_the_cluster_of_a_killed_parent`
