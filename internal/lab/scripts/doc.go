// Package scripts plays the testers' scripts in ../shared on the real programs: those of open bugs, which are expected to
// fail, and those that a fix has made it necessary to amend.
package scripts
