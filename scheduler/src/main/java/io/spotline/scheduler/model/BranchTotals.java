package io.spotline.scheduler.model;

import io.spotline.protocol.message.StageReport;
import java.util.HashMap;
import java.util.Map;

/** The reports of the template stages over the ended branches, so that each is summed once. */
public final class BranchTotals {
    /** By the index of the template stage. Empty before the first report. */
    public final Map<Integer, StageReport.Builder> reportsByIndex = new HashMap<>();

    /** How many of {@link JobBranches#getEndedBranches} the reports cover. */
    public int branchCount;
}
