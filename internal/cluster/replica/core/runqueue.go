package core

import (
	"slices"

	"harborlane.example/spliced/internal/contract/group"
)

// strides is what an event costs each priority. While all three have groups waiting, the urgent ones get three
// quarters of the events and the others an eighth each. So pauses end faster than new ones can begin, and nobody starves.
var strides = [...]int64{group.Normal: 6, group.Hurried: 6, group.Urgent: 1}

// runQueue holds the groups that want a Step. It is a stride scheduler, with a FIFO queue for each priority.
type runQueue struct {
	waiting [len(strides)][]*replica
	// pass is how much each priority has had, and now the pass of the one that was served last.
	pass [len(strides)]int64
	now  int64
}

func (q *runQueue) empty() bool {
	return !slices.ContainsFunc(q.waiting[:], func(list []*replica) bool { return len(list) > 0 })
}

func (q *runQueue) add(r *replica) {
	p := r.leadership.priority
	// A priority saves nothing up while it has no work.
	q.waiting[p], q.pass[p] = append(q.waiting[p], r), max(q.pass[p], q.now)
}

// next takes a group from the priority that has had least, or from the higher of two. The queue must not be empty.
func (q *runQueue) next() *replica {
	best := -1
	for p, list := range q.waiting {
		if len(list) > 0 && (best < 0 || q.pass[p] <= q.pass[best]) {
			best = p
		}
	}
	r := q.waiting[best][0]
	q.waiting[best], q.now = q.waiting[best][1:], q.pass[best]
	return r
}

func (q *runQueue) charge(p group.Priority, events int) { q.pass[p] += strides[p] * int64(events) }

// drain empties the queue.
func (q *runQueue) drain() []*replica {
	all := slices.Concat(q.waiting[:]...)
	*q = runQueue{}
	return all
}
