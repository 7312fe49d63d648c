// Package scripts has the expected-to-fail tests of the open bugs that a script in ../shared shows on the real programs.
package scripts
