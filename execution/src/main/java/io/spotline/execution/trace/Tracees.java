package io.spotline.execution.trace;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The threads of a command, and the signals that they send. */
final class Tracees {
    private static final int SYS_PRCTL = 157;
    private static final int PR_SET_PDEATHSIG = 1;

    /** {@code namespaceIds} has the thread's id in each of its PID namespaces. */
    private record Tracee(int processId, List<Integer> namespaceIds) {}

    private static final int OWN_NAMESPACE_COUNT =
            new ThreadStatus((int) ProcessHandle.current().pid()).listIds("NSpid").size();

    private final Map<Integer, Tracee> traceesByPid = new HashMap<>();
    private final Set<Integer> exitedPids = new HashSet<>();
    private final Set<Integer> sentSignals = new HashSet<>();

    /** By receiver. One in a nested PID namespace does not see a sender outside that. */
    private final SetMultimap<Integer, Integer> signalsToNestedProcesses = HashMultimap.create();

    private final Set<Integer> killedProcessIds = new HashSet<>();

    /** The threads that are sending SIGKILL, which can also reach a process that is just forked. */
    private final Set<Integer> killingPids = new HashSet<>();

    /** The processes that have asked for SIGKILL at the exit of their parent thread. */
    private final Map<Integer, Integer> parentsByProcessId = new HashMap<>();

    void addThread(int pid) {
        if (!traceesByPid.containsKey(pid)) {
            ThreadStatus status = new ThreadStatus(pid);
            int processId = status.getId("Tgid");
            traceesByPid.put(
                    pid, new Tracee(processId == 0 ? pid : processId, status.listIds("NSpid")));
            if (!killingPids.isEmpty()) {
                killedProcessIds.add(getProcessId(pid));
            }
        }
    }

    void removeThread(int pid) {
        traceesByPid.remove(pid);
        exitedPids.add(pid);
        killingPids.remove(pid);
        // The exit of a process is reported after those of its other threads.
        killedProcessIds.remove(pid);
        parentsByProcessId.remove(pid);
        signalsToNestedProcesses.removeAll(pid);
    }

    List<Integer> listPids() {
        return List.copyOf(traceesByPid.keySet());
    }

    int getProcessId(int pid) {
        Tracee tracee = traceesByPid.get(pid);
        return tracee == null ? pid : tracee.processId;
    }

    /** Call at the entry of a system call. */
    void handleEntry(int pid, Registers call) {
        SentSignal sent = SentSignal.decodeCall(call);
        if (sent != null) {
            sentSignals.add(sent.signal());
            if (sent.signal() == Signals.SIGKILL) {
                killingPids.add(pid);
                killedProcessIds.addAll(findReceivers(pid, sent));
            } else if (traceesByPid.keySet().stream().anyMatch(this::isNested)) {
                findReceivers(pid, sent)
                        .forEach(id -> signalsToNestedProcesses.put(id, sent.signal()));
            }
        } else if (call.getNumber() == SYS_PRCTL && call.getArgument(0) == PR_SET_PDEATHSIG) {
            sentSignals.add((int) call.getArgument(1));
            if (call.getArgument(1) == Signals.SIGKILL) {
                parentsByProcessId.put(getProcessId(pid), findParentThread(getProcessId(pid)));
            }
        }
    }

    private int findParentThread(int processId) {
        int parentId = new ThreadStatus(processId).getId("PPid");
        return traceesByPid.keySet().stream()
                .filter(pid -> getProcessId(pid) == parentId)
                .filter(
                        pid ->
                                (" " + ThreadStatus.readFile(pid, "task/" + pid + "/children"))
                                        .contains(" " + processId + " "))
                .findFirst()
                .orElse(parentId);
    }

    /** If so, {@link #handleExit} must follow the thread's system call. */
    boolean isKilling(int pid) {
        return killingPids.contains(pid);
    }

    void handleExit(int pid) {
        killingPids.remove(pid);
    }

    /** Returns the command's processes that a signal of {@code senderPid} reaches. */
    Set<Integer> findReceivers(int senderPid, SentSignal sent) {
        if (sent.isDescriptor()) {
            String text = ThreadStatus.readFile(senderPid, "fdinfo/" + sent.target());
            return Set.of(getProcessId(Integer.parseInt(ThreadStatus.findField(text, "Pid"))));
        }
        ThreadStatus sender = new ThreadStatus(senderPid);
        int level = sent.target() == 0 ? 0 : sender.listIds("NSpid").size() - 1;
        int targetId = sent.target() == 0 ? sender.getId("NSpgid") : Math.abs(sent.target());
        return traceesByPid.entrySet().stream()
                .filter(
                        entry -> {
                            List<Integer> ids =
                                    sent.target() > 0
                                            ? entry.getValue().namespaceIds
                                            : new ThreadStatus(entry.getKey()).listIds("NSpgid");
                            return level < ids.size()
                                    && (sent.target() == -1 || ids.get(level) == targetId);
                        })
                .map(entry -> entry.getValue().processId)
                .collect(Collectors.toSet());
    }

    boolean hasSentSignal(int signal) {
        return sentSignals.contains(signal);
    }

    /**
     * @param senderPid in the receiver's PID namespace, or 0 for a sender outside that
     */
    boolean isOwnSender(int senderPid, int receiverPid, int signal) {
        if (senderPid == 0) {
            return signalsToNestedProcesses.containsEntry(getProcessId(receiverPid), signal);
        }
        // A namespace that the command has created contains only its own processes.
        return traceesByPid.containsKey(senderPid) || isNested(receiverPid);
    }

    /** A sender can exit before its signal is delivered, but another process can reuse its id. */
    boolean hasExited(int pid) {
        return exitedPids.contains(pid);
    }

    /** Returns whether the command itself has caused the SIGKILL that has ended {@code pid}. */
    boolean isKilledByCommand(int pid) {
        if (!traceesByPid.containsKey(pid)) {
            // The thread has executed no instruction.
            return hasSentSignal(Signals.SIGKILL);
        }
        int processId = getProcessId(pid);
        Integer parentPid = parentsByProcessId.get(processId);
        return killedProcessIds.contains(processId)
                || (parentPid != null && ThreadStatus.hasFlag(parentPid, ThreadStatus.PF_EXITING))
                || (isNested(pid) && hasExitingInit(processId));
    }

    /** The exit of the first process of a PID namespace kills the others, and waits for them. */
    private boolean hasExitingInit(int otherProcessId) {
        return traceesByPid.values().stream()
                .anyMatch(
                        tracee ->
                                tracee.processId != otherProcessId
                                        && tracee.namespaceIds.getLast() == 1
                                        && ThreadStatus.hasFlag(
                                                tracee.processId, ThreadStatus.PF_EXITING));
    }

    private boolean isNested(int pid) {
        Tracee tracee = traceesByPid.get(pid);
        return tracee != null && tracee.namespaceIds.size() > OWN_NAMESPACE_COUNT;
    }
}
