package io.spotline.scheduler.protection;

/**
 * The parameters of the protection policy that no measurement gives. journal/network-budget.md has
 * the simulations behind each value.
 *
 * @param maxCopyCount the most holders of one partition
 * @param maxDiskFraction the part of the fleet's disks that all copies of one stage may take
 * @param exposureFactor the time for which a stage's copies matter, as a multiple of the time in
 *     which it is read: it is also exposed while it is written, and through its consumers' losses
 * @param repairGainFactor the weight of the delay that repairs of an older stage avoid. Without
 *     repairs its losses accumulate, and open the way to the stages behind it.
 * @param bypassWeight the part of a stage's burst delay that does not count while another stage in
 *     use has a longer one. With 1, two such stages would each wait for the other to be copied.
 * @param minGainFraction the gain for which a choice changes, which stops it from oscillating
 * @param totalLossFraction the fraction of bursts that no number of copies survives
 * @param baseTrafficFactor the traffic of second copies and their repairs, as a multiple of the
 *     bytes that the job writes. journal/fewer-bytes.md has the simulations for this and the next.
 * @param maxGroupCopyFraction the longest time for one copy of a stage, as a fraction of its work,
 *     with which its copies stay in groups
 */
record PolicyParameters(
        int maxCopyCount,
        double maxDiskFraction,
        double exposureFactor,
        double repairGainFactor,
        double bypassWeight,
        double minGainFraction,
        double totalLossFraction,
        double baseTrafficFactor,
        double maxGroupCopyFraction) {
    static final PolicyParameters DEFAULT =
            new PolicyParameters(10, 0.15, 3, 0.2, 0.7, 0.15, 0.1, 2, 0.1);
}
