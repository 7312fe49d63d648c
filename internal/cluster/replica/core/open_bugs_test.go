package core_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// In each scene machine 2 is dead, no override is given, and every confirmed record is on a running machine.
func TestOpenBugASurvivorThatWasAloneVouchesForNobody(t *testing.T) {
	for _, scene := range []struct {
		bug, name string
		play      func(*world)
	}{
		{"trails-4", "an empty disk comes after a minute", func(w *world) {
			w.machines[2].crash()
			w.sideline(2)
			w.machines[1].crash()
			w.run(time.Minute, nil)
			w.machines[1].restartEmpty()
		}},
		{"trails-5", "an intact disk comes after a minute, with no sideline", func(w *world) {
			m := w.machines[1]
			m.memory = vfs.NewMem()
			m.restartOn(m.copyDisk())
			w.run(5*time.Second, nil)
			w.machines[2].crash()
			m.crash()
			w.run(time.Minute, nil)
			m.start()
		}},
	} {
		t.Run(scene.name, func(t *testing.T) {
			w := running(t, 1, 1)
			w.put(0)
			scene.play(w)
			openbugs.Expect(t, scene.bug, w.reads(0, time.Minute), "a group with two running machines answers", w.machines[1].status().Reason)
		})
	}
}

// The four that are left are a bare majority until one of the lost two has been dropped, after 20 s.
func TestOpenBugWithAZoneLostARestartStopsTheGroup(t *testing.T) {
	w := wide(t, 1, 6)
	for _, m := range w.machines[4:] {
		m.crash()
	}
	w.run(10*time.Second, nil)
	w.put(0)
	w.machines[3].crash()
	openbugs.Expect(t, "unlisted-28", w.reads(0, 5*time.Second), "a group that has lost a zone answers while one more machine restarts")
}
