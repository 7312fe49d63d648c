package core_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// These hosts have no marks, which is what a snapshot of a whole host comes to.
func TestOpenBugTwoWholeHostsThatGoBackALittleAreNotNoticed(t *testing.T) {
	w := running(t, 1, 1)
	confirmed := w.loseARecord(0, 1)
	answered := w.readHead(2)
	openbugs.Expect(t, "host-snapshot", answered == nil || answered.Length >= confirmed, "a group that has lost a confirmed record does not answer")
}

func TestOpenBugTwoIntactDisksWaitForAThirdMachine(t *testing.T) {
	for name, scene := range map[string]func(*world){
		"a host restarts 3 s after another fell silent": func(w *world) {
			w.isolate(2)
			w.run(3*time.Second, nil)
			w.machines[1].crash()
			w.machines[1].start()
		},
		"one stays dead after a power cut of all": func(w *world) {
			for _, m := range w.machines {
				m.crash()
			}
			w.machines[0].start()
			w.machines[1].start()
		},
		"a second is lost, and the sidelined one returns": func(w *world) {
			w.isolate(2)
			w.sideline(2)
			w.machines[1].crash()
			clear(w.cut)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := running(t, 1, 1)
			w.put(0)
			w.run(time.Second, nil)
			scene(w)
			openbugs.Expect(t, "known-21", w.reads(0, time.Minute), "a group with two running machines answers", w.machines[0].status().Reason)
		})
	}
}
