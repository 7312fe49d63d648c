package rig

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

const ownProcess = "SPLICED_TEST_OWN_PROCESS"

// InOwnProcess plays a whole test in a new process, in which it may activate the previous format once. Its verdict is this test's.
func InOwnProcess(t *testing.T, play func()) {
	t.Helper()
	if os.Getenv(ownProcess) == t.Name() {
		play()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), ownProcess+"="+t.Name())
	switch said, err := child.CombinedOutput(); {
	case err != nil:
		t.Fatalf("%v: %s", err, said)
	case !bytes.Contains(said, []byte("--- PASS: "+t.Name())):
		t.Skipf("%s", said)
	}
}
