/**
 * Verifies, publishes, reads, exports and uploads outputs. One atomic step makes an output visible.
 *
 * <p>Before the commit is decided, the leader takes these steps. An error stalls the job.
 *
 * <ol>
 *   <li>For a directory, require the {@code .marker} among the attempts, which a bare mount point
 *       lacks.
 *   <li>If a manifest exists, compare job ids. Another id, or any other data in the output, fails
 *       the job.
 *   <li>Copy the parts of reused outputs to the job's attempts. Read each part, and each file that
 *       a part lists, unless it is an S3 version whose checksum the store has confirmed at this
 *       job's upload or copy. Workers rebuild what is absent or damaged. The copies of a cache's
 *       files start earlier, and {@link io.spotline.storage.output.AttemptFiles} keeps their
 *       results.
 *   <li>For a directory, fill the staging directory that the commit record names.
 * </ol>
 *
 * <p>Once that record is in the decision log:
 *
 * <ol start="5">
 *   <li>Log the attempt, and verify what nobody has verified; damage now fails the job. Take the
 *       atomic step. After a conflict or a lost reply, compare job ids. After a refusal, record
 *       that the output is unpublished, and probe until the store accepts writes.
 *   <li>On S3, unless a quorum confirms this leader, check the parts again, and withdraw the
 *       manifest with a conditional DELETE if one is absent.
 *   <li>Delete the attempts that the commit record does not list, but no committed part, no listed
 *       object and no file that a user has put beside a part.
 * </ol>
 *
 * <p>Any number of current and former leaders can run these steps at once. Step 6 covers a former
 * leader that was paused before its PUT while the job completed and a user deleted the output. A
 * successor does not publish again an output that has been moved: the staging directory is gone, or
 * on S3 all parts are.
 *
 * <p>An export claims its destination with a conditional PUT. Each copy is a conditional multipart
 * upload after a check of that claim, so a paused export cannot replace the files of a later one.
 * The manifest and {@code _SUCCESS} are copied from temporary objects that precede the files, so a
 * paused export writes neither into a destination that has been deleted.
 */
package io.spotline.storage.output;
