package io.spotline.execution.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.trace.TracedScripts.Trace;
import io.spotline.protocol.message.DependencyKind;
import io.spotline.protocol.message.DependencyRecord;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which changes of the machine invalidate the record of a script. */
@Timeout(60)
@EnabledOnOs(architectures = "amd64")
class CommandObserverTest {
    private static final String FILES =
            """
            mkdir bin data config logs python python/lab perl
            echo 1 >data/panel_1.txt
            echo 3 >data/panel_2.txt
            ln -s panel_1.txt data/current
            ln -s data release
            echo "PANEL=$ROOT/data/panel_1.txt" >config/settings.env
            printf 'first\\t%s\\n' "$ROOT/data/panel_1.txt" >config/samples.tsv
            echo 'from . import model' >python/lab/__init__.py
            echo 'DEPTH = 1' >python/lab/model.py
            echo '$depth = 1;' >perl/Lab.pm
            printf '#!/bin/sh\\necho 1\\n' >bin/interpreter
            echo "#!$ROOT/bin/interpreter" >bin/tool
            echo 'cat "$(dirname "$0")/../data/panel_1.txt"' >bin/wrapper
            chmod +x bin/*
            """;

    private TracedScripts scripts;

    @BeforeEach
    void createMachine(@TempDir Path directory) throws Exception {
        scripts = new TracedScripts(directory);
        scripts.variables.put("PYTHONPATH", scripts.root + "/python");
        scripts.variables.put("PERL5LIB", scripts.root + "/perl");
        scripts.variables.put("MIN_DEPTH", "1");
        scripts.changeFiles(FILES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ". $ROOT/config/settings.env; cat \"$PANEL\"",
                "cut -f2 $ROOT/config/samples.tsv | xargs cat",
                "F=$ROOT/data/panel_2.txt; cat ${F/_2/_1}",
                "cat $ROOT//config/../data/./panel_*.txt",
                "cd; cat release/../data/current",
                "wrapper",
                "ln -s $ROOT/data link; cat link/panel_1.txt",
                "cp -r $ROOT/data .; cat data/panel_1.txt",
                "exec 3<$ROOT/data; cat /dev/fd/3/panel_1.txt",
                "cat /proc/self/root$ROOT/data/panel_1.txt",
                "cat <>$ROOT/data/panel_1.txt",
                "ln -s $ROOT/data/current link; cat <>/proc/self/cwd/link",
                "setsid --fork --wait cat $ROOT/data/panel_1.txt",
                "(sleep 0.1; cat $ROOT/data/panel_1.txt) &",
                "find $ROOT/data -name '*_1.txt' -execdir cat {} +",
                "echo 'system(\"cat ~/data/panel_\" . 1 . \".txt\")' >generated; perl generated",
                "awk -v f=$ROOT/data/panel 'BEGIN { getline row < (f \"_1.txt\"); print row }'",
                "python3 -c 'import threading, pathlib; threading.Thread(target=lambda: print((pathlib.Path.home() / \"data/current\").read_text())).start()'"
            })
    void noticesAnEditOfAFile(String script) throws Exception {
        String edit = "F=data/panel_1.txt; T=$(stat -c %y $F); echo 2 >$F; touch -d \"$T\" $F";

        assertThat(checkChangeIsNoticed(script, edit))
                .isEqualTo("the content of %s/data/panel_1.txt has changed", scripts.root);
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = " -> ",
            quoteCharacter = '`',
            value = {
                "cat ~/data/panel_* -> echo 5 >data/panel_3.txt",
                "ls -R ~/python -> mkdir python/lab/more",
                "cat ~/data/new/file || echo absent -> mkdir data/new; echo 1 >data/new/file",
                "test -e ~/data/panel_2.txt && echo exists -> rm data/panel_2.txt",
                "test -s ~/data/panel_2.txt && echo filled -> : >data/panel_2.txt",
                "test -x ~/data/panel_2.txt && echo program -> chmod +x data/panel_2.txt",
                "test ~/data/panel_2.txt -nt ~/bin/tool && echo newer -> touch -d tomorrow data/panel_2.txt",
                "cat ~/data/current; stat -Lc %Y ~/data/current -> touch -d yesterday data/current",
                "find ~/data -name '*_?.txt' -newermt 2001-01-01 | xargs cat -> touch -d 2000-01-01 data/panel_1.txt",
                "test ~/data/panel_2.txt -ot ~/data/current || exec cat ~/data/panel_?.txt -> touch -d tomorrow data/current",
                "python3 -c 'import glob, os; print(open(max(glob.glob(os.environ[\"ROOT\"] + \"/data/p*\"), key=os.path.getmtime)).read(), [open(f).read() for f in sorted(glob.glob(os.environ[\"ROOT\"] + \"/data/p*\"))])' -> touch -d tomorrow data/panel_1.txt",
                "tar -C ~/bin -c interpreter | md5sum -> touch -d yesterday bin/interpreter",
                "tar -C ~/data -c panel_1.txt | md5sum -> touch -d yesterday data/current",
                "cp -p ~/data/current copy; stat -c %Y copy -> touch -d yesterday data/current",
                "python3 -c 'import os; print(os.fstat(os.open(os.environ[\"ROOT\"] + \"/data/current\", 0)).st_mtime)' -> touch -d yesterday data/current",
                "gzip -c ~/data/current | md5sum -> touch -d yesterday data/current",
                "gzip <~/data/current | md5sum -> touch -d yesterday data/current",
                "perl -e 'open(F, \"<&3\"); print((stat F)[9])' 3<~/data/current -> touch -d yesterday data/current",
                "exec 7<~/data/current; python3 -c 'import os; print(os.fstat(7).st_mtime)' -> touch -d yesterday data/current",
                "gzip -c ~/python/lab/model.py | md5sum -> touch -d yesterday python/lab/model.py",
                "gzip <~/perl/Lab.pm | md5sum -> touch -d yesterday perl/Lab.pm",
                "interpreter; gzip -c ~/bin/interpreter | md5sum -> touch -d yesterday bin/interpreter",
                "tar -C ~/perl -c Lab.pm | md5sum -> touch -d yesterday perl/Lab.pm",
                "cp -p ~/perl/Lab.pm .; stat -c %Y Lab.pm -> touch -d yesterday perl/Lab.pm",
                "tar -C ~ -c config | md5sum -> touch -d yesterday config",
                "tar -C ~ -c perl | md5sum -> touch -d yesterday perl",
                "python3 -c 'import os; d = os.environ[\"ROOT\"] + \"/data\"; print(os.stat(d).st_mtime, os.listdir(d), open(d + \"/current\").read())' -> touch -d yesterday data",
                "find ~/data -type l -printf %T@ -> touch -hd yesterday data/current",
                "find ~/python -mindepth 1 -type d -printf %T@ -> touch -d yesterday python/lab",
                "perl -e 'print((stat \"$ENV{ROOT}/logs\")[3])' -> mkdir logs/more",
                "perl -e 'mkdir \"$ENV{ROOT}/own$$\"; print rename(\"$ENV{ROOT}/own$$\", \"$ENV{ROOT}/shared\"), \"\"; rmdir \"$ENV{ROOT}/own$$\" or rmdir \"$ENV{ROOT}/shared\"' -> mkdir -p shared/taken",
                "test -L ~/data/new && echo link -> ln -s absent data/new",
                "stat -c %Y - <~/data/current -> touch -d yesterday data/current",
                "stat -c %i ~/bin/tool -> cp -p bin/tool copy; mv copy bin/tool",
                "stat -c %h ~/data/panel_1.txt -> ln data/panel_1.txt logs",
                "cat ~/data/current -> ln -sf panel_2.txt data/current",
                "readlink ~/release -> ln -sfn config release",
                "ls ~/release/ -> ln -sfn config release",
                "tool -> sed -i s/1/2/ bin/interpreter",
                "sort /dev/null -> cp bin/tool bin/sort",
                "command -v aligner -> cp bin/tool bin/aligner",
                "mkdir ~/logs/lock && rmdir ~/logs/lock && echo locked -> mkdir logs/lock",
                "echo 1 >~/reports/out && echo written -> mkdir reports",
                "perl -MLab -e 'print $depth' -> sed -i s/1/2/ perl/Lab.pm",
                "python3 -c 'import lab; print(lab.model.DEPTH)' -> echo DEPTH = 22 >python/lab/model.py",
                "python3 -c 'import json; print(json.__file__)' -> touch python/json.py"
            })
    void noticesAnotherChange(String script, String change) throws Exception {
        checkChangeIsNoticed(script, change);
    }

    @Test
    void noticesAnEditOfASharedLibraryOrOfTheLoader() throws Exception {
        Trace trace = scripts.traceScript("sort /dev/null");

        assertThat(trace.dependencies().listKeys())
                .extracting(key -> key.describeValue())
                .anyMatch(text -> text.matches("the content of .*/libc[.-].*"))
                .anyMatch(text -> text.matches("the content of .*/ld-.*"));
    }

    /** The first trace teaches the filter to skip fstat, which has the same number and flag. */
    @Test
    void noticesALookupWithTheFlagOfFstat() throws Exception {
        scripts.traceScript("cat ~/data/current");

        checkChangeIsNoticed(
                "python3 -c 'import ctypes, os; print(ctypes.CDLL(None).fstatat(os.open(os.environ[\"ROOT\"], 0), b\"new\", bytes(256), 0x1000))'",
                "touch new");
    }

    @Test
    void noticesBytecodeThatPythonDoesNotCheck() throws Exception {
        String compilation = "python3 -m compileall -fq --invalidation-mode unchecked-hash python";
        scripts.changeFiles(compilation + "; echo DEPTH = 2 >python/lab/model.py");

        checkChangeIsNoticed("python3 -c 'import lab; print(lab.model.DEPTH)'", compilation);
    }

    @Test
    void noticesTheDeletionOfOutdatedBytecode() throws Exception {
        String timeChange = "touch -d 2001-01-01 python/lab/model.py";
        scripts.changeFiles(
                timeChange
                        + "; python3 -m compileall -q --invalidation-mode timestamp python"
                        + "; echo DEPTH = 2 >python/lab/model.py; "
                        + timeChange);

        checkChangeIsNoticed(
                "python3 -B -c 'import lab; print(lab.model.DEPTH)'",
                "rm -r python/lab/__pycache__");
    }

    /** The order of an archive's entries can have the same effect as chmod. */
    @Test
    void noticesAnEditOfASourceWhoseStatusIsNewerThanItsBytecode() throws Exception {
        scripts.changeFiles(
                "python3 -m compileall -q --invalidation-mode timestamp python"
                        + "; chmod a+r python/lab/model.py");

        checkChangeIsNoticed(
                "python3 -B -c 'import lab; print(lab.model.DEPTH)'",
                "echo DEPTH = 200 >python/lab/model.py");
    }

    @ParameterizedTest
    @ValueSource(strings = {"table.pyc.txt", "table.cpython-311.pyc.1"})
    void noticesAnEditOfDataAmongBytecode(String name) throws Exception {
        String file = "data/__pycache__/" + name;
        scripts.changeFiles("mkdir data/__pycache__; echo 1 >" + file);

        checkChangeIsNoticed("cat ~/" + file, "echo 2 >" + file);
    }

    @Test
    void noticesBytecodeThatIsRunDirectly() throws Exception {
        String compilation = "python3 -m compileall -fq config";
        scripts.changeFiles(
                "echo 'print(1)' >config/m.py; " + compilation + "; echo 'print(2)' >config/m.py");

        checkChangeIsNoticed("python3 ~/config/__pycache__/m.*.pyc", compilation);
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = " -> ",
            value = {
                "echo 2 >~/bin/tool; ~/bin/tool -> chmod -x bin/tool",
                "echo 1 >~/logs/a; stat -c %a ~/logs/a -> chmod 600 logs/a",
                "echo 1 >~/logs/a -> chmod 444 logs/a",
                "echo 1 >~/data/calls.txt -> echo 2 >data/calls.txt",
                "echo 1 >~/data/calls.txt -> rm data/calls.txt",
                "echo 1 >calls; perl -e 'rename \"calls\", \"$ENV{ROOT}/data/calls.txt\"' -> echo 2 >data/calls.txt",
                "echo 1 >~/logs/a; cat ~/logs/a -> ln -sf /dev/null logs/a",
                "echo 2 >~/logs/a; cat ~/data/current -> ln -f data/panel_1.txt logs/a",
                "test ~/data/panel_1.txt -ef ~/data/panel_2.txt -> ln data/panel_2.txt logs/a"
            })
    void noticesAChangeOfAFileThatIsNotRead(String script, String change) throws Exception {
        Trace trace = scripts.traceScript(script);
        assertThat(scripts.findDifference(trace)).isEmpty();

        scripts.changeFiles(change);

        assertThat(scripts.findDifference(trace)).contains("has changed");
    }

    @Test
    void noticesAWriteThroughASharedMapping() throws Exception {
        try (FileChannel file =
                FileChannel.open(
                        scripts.root.resolve("data/panel_1.txt"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE)) {
            MappedByteBuffer mapping = file.map(FileChannel.MapMode.READ_WRITE, 0, 1);
            mapping.put(0, (byte) '7');
            Trace trace = scripts.traceScript("cat ~/data/panel_1.txt");

            mapping.put(0, (byte) '8');

            assertThat(scripts.findDifference(trace)).contains("panel_1.txt");
        }
    }

    @ParameterizedTest
    @CsvSource({"MIN_DEPTH, variable MIN_DEPTH", "PATH, environment", "ADDED, environment"})
    void noticesAChangeOfAVariable(String name, String difference) throws Exception {
        Trace trace = scripts.traceScript("true");

        scripts.variables.put(name, "2");

        assertThat(scripts.findDifference(trace)).contains(difference);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo $USER on $HOSTNAME >&2; sort ~/data/current # ~/data/panel_2.txt",
                "echo start >~/logs/progress.txt; mkdir -p ~/logs; echo $$ >~/logs/$$",
                "echo $$ >~/logs/temporary; cat ~/logs/temporary",
                "echo $$ >~/data/scratch.$$; gzip <~/data/scratch.$$ | zcat; rm ~/data/scratch.$$",
                "echo $$ >~/.fonts; echo $$ >~/data/tool.log",
                "F=$(mktemp); echo 1 >>$F; cat $F; rm $F",
                "D=$(mktemp -d); cat ~/data/current >$D/copy; mkfifo $D/fifo; ls -l $D; rm -r $D",
                "diff <(cat ~/data/current) /dev/stdin; head -c1 /dev/urandom /proc/meminfo; nproc",
                "yes | head -1; timeout 0.05 sh -c 'while :; do cat ~/data/current; done' >/dev/null; :",
                "ls -R ~/perl; tool; wrapper; perl -MLab -e 1",
                "mkdir -p ~/config",
                "cd ~/config; bash -c 'cat settings.env'; sh -c :",
                "cat ~/config/*.env; ls ~/config",
                "cat $(realpath ~/config/settings.env)",
                "cat $(python3 -Ic 'import os; print(os.path.realpath(os.environ[\"ROOT\"] + \"/config\"))')/settings.env",
                "cp ~/perl/Lab.pm .; echo 1 >own; gzip own; tar -cf archive own.gz; cp -p archive copy",
                "test -d ~/perl && perl -MLab -e 1",
                "{ sort /dev/fd/3; cat <&4; } 3<~/data/current 4<~/config/settings.env",
                "PYTHONPATH=~/perl:~/python python3 -c 'import lab'",
                "bash ~/bin/interpreter",
                "python3 -c 'import lab, multiprocessing, tempfile; tempfile.TemporaryFile(); multiprocessing.Pool(2).map(abs, [1])'"
            })
    void staysValidOnANewWorker(String script) throws Exception {
        Trace trace = scripts.traceScript(script);
        assertThat(trace.result().exit().status()).as(trace.result().errors()).isZero();
        assertThat(scripts.findDifference(trace)).isEmpty();

        scripts.changeFiles(
                "rm -r *; " + FILES + "echo 4 >data/panel_2.txt; touch bin/other logs/a");
        scripts.variables.put("HOSTNAME", "second");
        scripts.variables.put("USER", "second");

        assertThat(scripts.findDifference(trace)).isEmpty();
    }

    @Test
    void temporaryDirectoryCountsOnlyForAFileThatWasInIt() throws Exception {
        scripts.variables.put("TMPDIR", scripts.root + "/config");
        Trace writer = scripts.traceScript("echo $$ >$(mktemp); test -w $TMPDIR");
        Trace reader = scripts.traceScript("cat $TMPDIR/settings.env");

        scripts.variables.put("TMPDIR", scripts.root + "/logs");
        assertThat(scripts.findDifference(reader)).contains("TMPDIR");
        scripts.changeFiles("rm -r config");
        assertThat(scripts.findDifference(writer)).isEmpty();
    }

    /** A new worker has installed the C library and its configuration at another time. */
    @Test
    void archiverDependsOnNoTimeOfItsOwnSoftware() throws Exception {
        Trace trace = scripts.traceScript("echo 1 >a; gzip -k a; tar -czf b a; cp -a a c");

        assertThat(trace.dependencies().listKeys())
                .noneMatch(key -> key.kind() == DependencyKind.DEPENDENCY_KIND_MODIFICATION_TIME);
    }

    @Test
    void jvmStaysValid() throws Exception {
        Path java = Path.of(System.getProperty("java.home"), "bin/java");

        assertThat(scripts.findDifference(scripts.traceScript(java + " -version"))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = " -> ",
            quoteCharacter = '`',
            value = {
                "cat ~/data/current; echo 2 >~/data/current -> changed while it was in use",
                "awk -v now=$(date +%s) 1 -> depends on the clock",
                "mkdir ~/calls; echo 1 >~/calls/S1.txt -> would not create again",
                "echo 1 >>~/logs/count -> appended to",
                "chmod 644 ~/data/current; wc -l ~/data/current -> after modifying it",
                "mv ~/data/panel_2.txt . -> moved or deleted",
                "perl -e 'rename \"$ENV{ROOT}/data\", \"d\"; rename \"d\", \"$ENV{ROOT}/data\"' -> moved or deleted",
                "ls ~/logs; : >~/logs/new -> the listing of",
                "cat </dev/tcp/127.0.0.1/0 -> the network",
                "python3 -c 'import socket; socket.socket(type=socket.SOCK_DGRAM)' -> datagram",
                "exec 3<>~/fifo -> FIFO",
                "cat /proc/$PPID/cmdline -> another process",
                "unshare --mount true -> system call 272",
                "cat ~/$'\\xff' -> not UTF-8"
            })
    void unobservableAccessProvesNothing(String script, String reason) throws Exception {
        scripts.changeFiles("mkfifo fifo");

        assertThat(scripts.traceScript(script).dependencies().getUnprovenReason()).contains(reason);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "echo 1 >>huge",
                "echo 1 1<>huge",
                "touch -r huge time; echo 1 1<>huge; touch -r time huge"
            })
    void recordsThousandsOfFilesAndHugeOnes(String change) throws Exception {
        scripts.changeFiles("cd logs; seq 3000 | xargs touch; truncate -s 2T ../huge");
        Trace trace = scripts.traceScript("cat ~/logs/*; head -c1 ~/huge");
        assertThat(scripts.findDifference(trace)).isEmpty();

        scripts.changeFiles(change);

        assertThat(scripts.findDifference(trace)).contains("huge");
    }

    @Test
    void recordIsTheSameInEachWorkingDirectory() throws Exception {
        String script = "cat ~/data/current >$PWD/copy; rm $(mktemp)";
        DependencyRecord record = scripts.traceScript(script).dependencies().createRecord();

        assertThat(scripts.traceScript(script).dependencies().createRecord()).isEqualTo(record);
        assertThat(new DependencyDigester("", scripts.variables).findDifference(record)).isEmpty();
    }

    @Test
    void storesNoCredential() throws Exception {
        String secret = System.getenv("AWS_SECRET_ACCESS_KEY");
        scripts.variables.put("TOKEN", "Zq8x1");

        assertThat(scripts.traceScript("echo $TOKEN").dependencies().createRecord().toString())
                .doesNotContain("Zq8x1");
        assertThat(scripts.traceScript("test -e /" + secret).dependencies().getUnprovenReason())
                .contains("credential")
                .doesNotContain(secret);
    }

    @ParameterizedTest
    @ValueSource(strings = {"test -f $KEY", "cat ~$KEY", "ls -l $KEY/more", "test -r $KEY; $KEY"})
    void storesNoSecretThatIsUsedAsAPath(String script) throws Exception {
        scripts.variables.put("KEY", "/Zq8x1/Yp7w0");

        Trace trace = scripts.traceScript(script);

        assertThat(scripts.findDifference(trace)).isEmpty();
        assertThat(trace.dependencies().createRecord().toString()).doesNotContain("Zq8x1", "Yp7w0");
    }

    @Test
    @ExpectedToFail("Nearly every program reads the clock, and does so without a system call")
    void noticesThatAProgramReadsTheClock() throws Exception {
        checkChangeIsNoticed("perl -e 'print time'", "sleep 1");
    }

    @Test
    void noticesTheTimeOfAnOpenFile() throws Exception {
        checkChangeIsNoticed(
                "perl -e 'print((stat STDIN)[9])' <~/data/current",
                "touch -d yesterday data/current");
    }

    @Test
    void noticesTheTimeOfADirectoryThatItEnters() throws Exception {
        scripts.changeFiles("touch -d 2002-01-01 config; touch -d 2003-01-01 data");

        checkChangeIsNoticed(
                "test ~/data -nt ~/config && cat ~/data/current", "touch -d 2001-01-01 data");
    }

    @Test
    void noticesTheTimeOfTheOnlyDirectoryThatItExaminesAndEnters() throws Exception {
        scripts.changeFiles("touch -d 2002-01-01 bin/tool; touch -d 2003-01-01 data");

        checkChangeIsNoticed(
                "test ~/data -nt ~/bin/tool && cat ~/data/current", "touch -d 2001-01-01 data");
    }

    @Test
    void namesAProgramThatHasAppeared() throws Exception {
        assertThat(checkChangeIsNoticed("command -v aligner", "cp bin/tool bin/aligner"))
                .contains(scripts.root + "/bin/aligner");
    }

    /** Returns the difference, and checks that {@code change} does alter the script's output. */
    private String checkChangeIsNoticed(String script, String change) throws Exception {
        Trace trace = scripts.traceScript(script);
        assertThat(scripts.findDifference(trace)).isEmpty();

        scripts.changeFiles(change);

        String difference = scripts.findDifference(trace);
        assertThat(scripts.runUntraced(script).output()).isNotEqualTo(trace.result().output());
        assertThat(difference).isNotEmpty();
        return difference;
    }
}
