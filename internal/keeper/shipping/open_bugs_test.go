package shipping

import (
	"testing"

	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAReplacedDeviceActsAfterARollback(t *testing.T) {
	old, _ := forgetARestore(newBench(t, 1))
	left := old.emit(nil)
	old.rest()
	old.rest()
	openbugs.Expect(t, "rollback-1", !*left, "a replaced device does nothing binding that its successor lacks")
}
