package io.spotline.scheduler.protection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.scheduler.estimate.RevocationRates;
import io.spotline.scheduler.protection.LossModel.Damage;
import org.junit.jupiter.api.Test;

class LossModelTest {
    private static final RevocationRates RATES = new RevocationRates(0.001, 0, 0.002, 0.5);

    private static Damage computeBurstDamage(int workerCount, Protection protection) {
        return new LossModel(RATES, 0, workerCount)
                .computeDamage(Hazard.BURST, protection, 1000, 0);
    }

    @Test
    void drawsTheHoldersOfABurstWithoutReplacement() {
        // C(5, k) / C(10, k)
        assertThat(computeBurstDamage(10, Protection.createCopies(2)).fraction())
                .isCloseTo(10.0 / 45, withinPercentage(0.001));
        // 4 groups of 5: 1 - (251 / 252)^4
        assertThat(computeBurstDamage(10, Protection.createCopies(5)).probability())
                .isCloseTo(0.0157788, withinPercentage(0.001));
        assertThat(computeBurstDamage(10, Protection.createCopies(6)).probability()).isZero();
    }

    @Test
    void approximatesTheHypergeometricLossOfARow() {
        // Fewer than 20 of 48 relays survive a loss of 200 of 400 workers with probability 0.083.
        // The
        // uncertain size of the burst raises that.
        assertThat(computeBurstDamage(400, Protection.createCode(20, 28)).fraction())
                .isBetween(0.5 * 0.083, 0.5 * 0.12);
        assertThat(computeBurstDamage(400, Protection.createCode(20, 4)).probability())
                .isGreaterThan(0.99);
    }

    @Test
    void protectsBetterWithParityThanWithTheSameBytesOfCopies() {
        assertThat(computeBurstDamage(400, Protection.createCode(20, 40)).probability())
                .isLessThan(0.15);
        assertThat(computeBurstDamage(400, Protection.createCopies(4)).probability())
                .isGreaterThan(0.99);
    }

    @Test
    void losesTheLastCopyOnlyIfTheOtherHoldersFailDuringTheRepair() {
        LossModel model = new LossModel(RATES, 0, 10);

        assertThat(
                        model.computeDamage(Hazard.SINGLE_LOSS, Protection.createCopies(1), 100, 3)
                                .probability())
                .isOne();
        assertThat(
                        model.computeDamage(Hazard.SINGLE_LOSS, Protection.createCopies(3), 100, 3)
                                .probability())
                .isCloseTo(2 * 0.003 * 0.003, withinPercentage(0.001));
    }

    @Test
    void countsObservedTotalLossesInsteadOfBursts() {
        LossModel model = new LossModel(new RevocationRates(0.001, 0, 0.002, 0.8), 0.01, 10);

        assertThat(model.getRate(Hazard.TOTAL_LOSS)).isEqualTo(0.01);
        assertThat(model.getRate(Hazard.BURST)).isZero();
    }
}
