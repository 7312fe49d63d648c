// Package scripts plays, on the real programs, those of the testers' scripts in ../shared that a fix has made it necessary to amend.
package scripts
