package route

// queue is a binary heap with the cheapest node first. container/heap would allocate for each entry.
type queue []queued

type queued struct {
	cost float64
	node nodeIndex
}

func (q *queue) push(n nodeIndex, cost float64) {
	*q = append(*q, queued{})
	heap := *q
	at := len(heap) - 1
	for at > 0 && heap[(at-1)/2].cost > cost {
		heap[at] = heap[(at-1)/2]
		at = (at - 1) / 2
	}
	heap[at] = queued{cost, n}
}

func (q *queue) pop() (nodeIndex, float64) {
	heap, size := *q, len(*q)-1
	first, last := heap[0], heap[size]
	at := 0
	for child := 1; child < size; child = 2*at + 1 {
		if child+1 < size && heap[child+1].cost < heap[child].cost {
			child++
		}
		if heap[child].cost >= last.cost {
			break
		}
		heap[at], at = heap[child], child
	}
	heap[at], *q = last, heap[:size]
	return first.node, first.cost
}
