package io.spotline.execution.trace;

/** The numbers of signals on Linux. */
final class Signals {
    static final int SIGILL = 4;
    static final int SIGTRAP = 5;
    static final int SIGABRT = 6;
    static final int SIGBUS = 7;
    static final int SIGFPE = 8;
    static final int SIGKILL = 9;
    static final int SIGSEGV = 11;
    static final int SIGPIPE = 13;
    static final int SIGALRM = 14;
    static final int SIGTERM = 15;
    static final int SIGCHLD = 17;
    static final int SIGCONT = 18;
    static final int SIGSTOP = 19;
    static final int SIGTTOU = 22;
    static final int SIGURG = 23;
    static final int SIGXCPU = 24;
    static final int SIGXFSZ = 25;
    static final int SIGWINCH = 28;

    private Signals() {}
}
