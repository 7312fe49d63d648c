package core_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugTwoSlightlyOldDisksAreNotNoticed(t *testing.T) {
	w := running(t, 1, 1)
	w.put(0)
	w.run(time.Second, nil)
	first, second := w.machines[0].copyDisk(), w.machines[1].copyDisk()
	w.isolate(2)
	w.put(0) // Only the two disks that are about to go back have this record.
	// The world's own checks would end the test at the loss, so they start afresh.
	confirmed := w.groups[0].longest
	w.groups[0].longest = 0
	clear(w.groups[0].history)
	w.machines[0].restartOn(first)
	w.machines[1].restartOn(second)
	clear(w.cut)
	var answered *head
	w.run(10*time.Second, nil)
	w.machines[2].life.Resume(&core.Call{Group: w.groups[0].id, Request: &read{}, Answer: func(answer any) { answered = answer.(*head) }})
	w.run(time.Minute, func() bool { return answered != nil })
	openbugs.Expect(t, "known-6", answered == nil || answered.Length >= confirmed, "a group that has lost a confirmed record does not answer")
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
