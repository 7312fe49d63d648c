package curve

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync"

	"harborlane.example/spliced/internal/sys/prefetch"
)

const (
	// maxWaiting bounds the tasks of one Each that are under way, since each holds a stack.
	maxWaiting = 256
	// maxIdle bounds the coroutines that the process keeps for reuse.
	maxIdle = 4096
)

// TaskPanic is what Each panics with after a task has, and Wait after the back end has. Without it, their stack would be lost.
type TaskPanic struct {
	Value any
	Stack []byte
}

func (p *TaskPanic) Error() string { return fmt.Sprintf("%v\n\ntask's %s", p.Value, p.Stack) }

// Unwrap returns the Value, if that is an error.
func (p *TaskPanic) Unwrap() error {
	err, _ := p.Value.(error)
	return err
}

// Each calls task(0) to task(n-1) and returns when all have finished. The tasks are coroutines: they
// start in order, only one runs at a time, and control moves only inside Wait, in the same way on
// every run. Up to 256 are under way at once. A task may call Each.
//
// Coroutines are shared by the whole process, so the caller must not be locked to its thread or be
// inside a testing/synctest bubble.
func (b *Batch) Each(n int, task func(i int)) { b.EachResuming(n, task, nil) }

// EachResuming is Each, but tells resuming which tasks are about to go on after a wait, so that it can load their memory.
// That must not keep the list. It is not told of a lone task.
func (b *Batch) EachResuming(n int, task func(i int), resuming func(tasks []int)) {
	if n <= 1 {
		if n == 1 {
			task(0)
		}
		return
	}
	list, caller := taskLists.Get().(*taskList), b.running
	list.n, list.started, list.task, list.batch = n, 0, task, b.batchState
	defer func() {
		for _, w := range list.workers {
			if w != nil {
				b.run() // A task that unwinds may free the memory that its operations write to.
				b.running = w
				w.stop()
			}
		}
		b.running = caller
		list.task, list.batch, list.workers = nil, nil, wiped(list.workers)
		taskLists.Put(list)
	}()
	resume := func(i int) (waiting bool) {
		w := list.workers[i]
		b.running = w
		w.next()
		b.running = caller
		if w.list != nil {
			return true
		}
		list.workers[i] = nil
		w.release()
		return false
	}

	// A worker takes task after task, so another is needed only when one waits.
	waiting := false
	for list.started < n && len(list.workers) < maxWaiting {
		list.workers = append(list.workers, takeWorker(list))
		waiting = resume(len(list.workers)-1) || waiting
	}
	for waiting {
		b.wait()
		waiting = false
		for _, w := range list.workers {
			prefetch.Value(w)
		}
		if resuming != nil {
			resuming(list.waitingTasks())
		}
		for i, w := range list.workers {
			if i+1 < len(list.workers) {
				list.workers[i+1].warm()
			}
			if w != nil {
				b.pause()
				waiting = resume(i) || waiting
			}
		}
	}
}

// taskList is the work of one Each.
type taskList struct {
	task       func(i int)
	batch      *batchState
	n, started int
	// A finished worker leaves nil behind, so that a panic never stops one that was given back.
	workers []*worker
	waiting []int
}

func (l *taskList) waitingTasks() []int {
	l.waiting = l.waiting[:0]
	for _, w := range l.workers {
		if w != nil {
			l.waiting = append(l.waiting, w.task)
		}
	}
	return l.waiting
}

var taskLists = sync.Pool{New: func() any { return new(taskList) }}

// worker is a coroutine that outlives its tasks, so that its stack is grown only once.
type worker struct {
	list  *taskList // nil once it has no task left
	task  int       // in that list
	next  func() (struct{}, bool)
	yield func(struct{}) bool
	stop  func()
	// waited is where it last did.
	waited prefetch.Goroutine
}

// idle gives out the worker that came back last, whose stack may still be in the cache.
var idle struct {
	sync.Mutex
	workers []*worker
}

func takeWorker(list *taskList) *worker {
	w := popIdle()
	if w == nil {
		w = new(worker)
		w.next, w.stop = iter.Pull(w.serve)
	}
	w.list = list
	return w
}

func popIdle() (w *worker) {
	idle.Lock()
	defer idle.Unlock()
	last := len(idle.workers) - 1
	if last < 0 {
		return nil
	}
	w, idle.workers = idle.workers[last], idle.workers[:last]
	if last > 1 {
		prefetch.Value(idle.workers[last-2])
	}
	if last > 0 {
		idle.workers[last-1].warm()
	}
	return w
}

func (w *worker) release() {
	idle.Lock()
	kept := len(idle.workers) < maxIdle
	if kept {
		idle.workers = append(idle.workers, w)
	}
	idle.Unlock()
	if !kept {
		w.stop()
	}
}

// warm is for a worker that will run soon. The arithmetic has pushed its stack out of the cache.
func (w *worker) warm() {
	if w != nil {
		prefetch.Closure(&w.next)
		prefetch.Closure(&w.yield)
		w.waited.Load()
	}
}

// abandoned unwinds a waiting task whose Each is itself unwinding.
type abandoned struct{}

func (w *worker) park() {
	w.waited.Mark()
	if !w.yield(struct{}{}) {
		panic(abandoned{})
	}
}

func (w *worker) serve(yield func(struct{}) bool) {
	w.yield = yield
	defer func() {
		// iter.Pull raises these panics again in whoever resumed us.
		switch p := recover().(type) {
		case nil, abandoned:
		case *TaskPanic:
			panic(p)
		default:
			panic(&TaskPanic{Value: p, Stack: debug.Stack()})
		}
	}()
	for {
		for w.list.started < w.list.n {
			w.list.batch.pause()
			w.task = w.list.started
			w.list.started++
			w.list.task(w.task)
		}
		w.list = nil
		if !yield(struct{}{}) {
			return
		}
	}
}
