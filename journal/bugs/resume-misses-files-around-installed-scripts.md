# `--resume` missed files around an installed script, and in lines that start with `#`

Found by an independent tester (a model) of the clients. After an edit of such a file, the resumed job published the earlier result. 0.3.0 had the bugs too.

| Case | Cause | Fix |
| --- | --- | --- |
| `HERE.parent`, `dirname "$BIN"`, `os.pardir`, `cd ..`, or `cat chr*` after `cd` to the script's directory | Only some one-line spellings counted, and only in the text that took the location. | `NameScanner.canReachOtherFiles` considers a script together with those that it loads. Any other parent lookup, and any expansion with a `cd`, is doubt. |
| `require('../lib/score')`, `from ..consts import V` | Modules were searched only downwards. | An import from `..` is doubt. |
| A package in `../node_modules` | The same | Each parent's `node_modules` is searched. |
| `${0%.sh}.conf`, `Path(__file__).with_suffix('.yaml')` | Names were derived only from data files. | The script's stem counts with each extension that it names. |
| A backtick or `{open(...)}` after `#` in a here-document or an f-string | The line counted as a comment unless it had `$(`. | It counts from any of the three. |

- **Cost:** Unchanged stages run again if a script imports from `..`, or uses its own location and an unrelated `dirname`, as in `SELF=$(readlink -f "$0"); dirname "$SELF"`.
  `HERE=$(cd "$(dirname "$0")" && pwd)` is still reused. A path or a program in backticks in a real comment counts as a dependency.
- **Tests:** `ScriptCorpusTest.installedScriptThatLeavesOrListsItsDirectoryPreventsReuse`, `noticesAnEditOfAFileThatAnInstalledScriptNames` and `noticesAnEditOfAFile`.
- **Open:** Three of the tester's 64 scripts still give a stale result on a cluster: `import_module('models.' + name)`, `f'{name}.cfg'` beside the script, and a Java source
  file that uses the class of an adjacent one. [No text has those file names](resume-ignores-external-reads.md).
