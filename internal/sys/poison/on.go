//go:build poison

package poison

// Enabled reports whether this build spoils freed memory.
const Enabled = true
