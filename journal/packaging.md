# Packaging

## Problem

A job must compile against the API, and there is no registry to publish it to.

| Option | Result |
| --- | --- |
| `mvn install` of the API | Not built: an extra step on every machine that builds the job. |
| `system` scope | Not built: Maven deprecates it, and it has no POM, sources or Javadoc. |
| A file repository that `spotline new` copies into the project | Chosen: about 0.5 MB, and the project builds without Spotline. A mirror of `*` hides it. |

## Trial as a new user

The README's commands ran from the archive and from a clone of a `file://` URL, each with an empty home directory and no
`JAVA_HOME`, on a machine whose default JDK is 17. What had to change for that:

- The README named an examples jar that the build does not produce, and that the archive has elsewhere.
- Maven runs on JDK 17 there, so the template selects a JDK 25 with the toolchains plugin.
- Only the demo could run under a trace in one command. `run` now takes `--trace`.
- `spotline new` overflowed the stack on a relative path. The test uses one, with a space in it.
