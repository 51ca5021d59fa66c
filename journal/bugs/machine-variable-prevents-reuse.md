# A variable that names a machine prevents reuse on other machines

Found by an independent tester (a model) of the night's full size. Open; the results are right.

- **Symptom:** With `INSTANCE_ID` in the workers' environment, each has its own dependency records, and its entries are reused only while it runs.
- **Cause:** A command gets its variables without a system call, so all of them count.
- **Why no rule is sound:** `bash -c 'n=INSTANCE; n+=_ID; echo ${!n}'` prints the variable, and the same script with `${n}` does not. Both make the same 187 system calls in the same order (measured), and neither contains the name.

  | Option | Why not |
  | --- | --- |
  | Search the arguments and the files that were read for the name | It misses that script, `env`, and a library that reads all variables with a prefix. |
  | Watch the variable's memory | Bash, Python and the JVM copy the whole environment at their start. |
  | Ignore a variable that differs between the workers | A setting that is half rolled out differs too, and changes the result. |
  | Remove such a variable from the command's environment | It changes what existing commands get. |
  | Add names to the list of excepted variables | That is a wider assumption. |

- **Remedy:** Start the worker without the variable, or give it a name that starts with `SPOTLINE_`.
