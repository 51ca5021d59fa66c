/**
 * Records where the slots' time goes. {@link io.spotline.scheduler.ledger.TimeLedger} is the entry
 * point. It only observes: no scheduling decision reads it.
 */
package io.spotline.scheduler.ledger;
