package onchain_test

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

// A town's channels have the claim window. These tests depend on the heights of timeouts, so they run again at BOLT 3's.
func TestPlainHTLCs(t *testing.T) {
	t.Parallel()
	for _, test := range []func(*testing.T){
		TestAForwardThatIsCollectedAndTakenBackIsPaidBackOnce,
		TestAForwardThatItsPayeeClaimsAfterItWasGivenUpIsALoss,
		TestAForwardWhoseRaceNoBlockDecidesIsCollectedInTime,
		TestAHearingEnds,
		TestAHearingMissesNoDeadline,
		TestALateSweepChangesNoRowOfAClosedPeriod,
		TestALostForwardReversesNoInvoiceOfTheSameHash,
		TestALostPaymentRaisesAnAlarmForAHundredBlocks,
		TestAParkedForwardEndsAfterAQuickRestartThoughItsPayeeStaysAway,
		TestAPayeesClaimCollectsNoHTLCOfAnotherAmount,
		TestAPaymentNotWorthTakingBackIsUnknownUntilTheChainDecides,
		TestAPeerIsBelievedOnlyForWhatItPaysBack,
		TestAPhoneThatRunsOnlyBrieflyEnforcesItsClaims,
		TestAPhoneWithNoCoinTakesItsPaymentsBack,
		TestARestoredHubBooksAForwardThatItCannotCollectAsALoss,
		TestARestoredHubLeavesACancelledForwardToItsPayer,
		TestARestoredHubLeavesAYoungerForwardThatNobodyHasClaimedToItsPayer,
		TestARestoredHubTakesBackAForwardThatItsPayeeCancels,
		TestARestoredHubThatMissesItsClaimOnANewerCommitmentBooksALoss,
		TestARestoredPayerCallsNoPaymentFailedThatItMayHaveMade,
		TestASmallPaymentIsNotReportedFailedWhileItsPayeeCanClaimIt,
		TestAfterAnOverrideAHubDoubtsItsDisk,
		TestAnInvoiceIsPaidAgainOnceItsRepaymentIsFinal,
		TestAnInvoiceWhoseMoneyWentBackIsReversed,
		TestHazard50DeadlinesRunWhileThePeerIsSilent,
		TestManyExpiriesThatFallDueAtOnceAreTakenBackInTime,
		TestOneClaimByAPayeeCollectsFromOneOfSeveralPayers,
		TestAHubThatWasDownHearsItsPeersFirst,
		TestAPhoneWithNoCoinKeepsWhatItWasPaid,
		TestBothEndsAgreeOnASmallPaymentAfterAClose,
		TestHazard37CheatersHTLCTransactionIsPunishedToo,
		TestHazard45FailureWaitsForTheChainAndSparesTheIncomingChannel,
		TestHazard46PreimageFromEachCommitment,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

// withFormat keeps a hub from offering the claim window under TestPlainHTLCs.
func withFormat(t *testing.T, hub rig.Options) rig.Options {
	if strings.HasPrefix(t.Name(), "TestPlainHTLCs/") {
		hub.Features = rig.Plain()
	}
	return hub
}

// window is the blocks of the payee's claim window, if it has one. A forward's payer waits for two.
func (w *town) window() int { return int(risk.Window(w.payee.Windowed())) }

// delta is the blocks by which the payer's HTLC outlasts the payee's.
func (w *town) delta() int32 { return int32(w.payee.Hint().Policy.ExpiryDelta) }
