package fair

// Census counts something for each holder, and knows at once which has the most. Its zero value is empty.
type Census[K comparable] struct {
	count map[K]int
	with  map[int]map[K]struct{} // by count
	most  int
}

// Add takes 1 or -1.
func (c *Census[K]) Add(holder K, change int) {
	if c.count == nil {
		c.count, c.with = map[K]int{}, map[int]map[K]struct{}{}
	}
	was := c.count[holder]
	if delete(c.with[was], holder); len(c.with[was]) == 0 {
		delete(c.with, was)
	}
	now := was + change
	if now > c.most || c.with[c.most] == nil {
		c.most = now
	}
	if now == 0 {
		delete(c.count, holder)
		return
	}
	if c.with[now] == nil {
		c.with[now] = map[K]struct{}{}
	}
	c.count[holder], c.with[now][holder] = now, struct{}{}
}

// Largest returns the zero holder if nothing is counted.
func (c *Census[K]) Largest() (holder K) {
	for holder = range c.with[c.most] {
		break
	}
	return holder
}

// Most is the count of the largest.
func (c *Census[K]) Most() int { return c.most }

// Outnumbered reports whether the largest would still have as many as this holder, after giving it one.
func (c *Census[K]) Outnumbered(holder K) bool { return c.most > c.count[holder]+1 }
