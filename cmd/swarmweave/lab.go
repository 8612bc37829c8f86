package main

// labCommands run swarms on an emulated network and judge them from outside.
type labCommands struct {
	Run       labRunCommand       `cmd:"" help:"Run a scenario as real processes, and judge it."`
	Exec      labExecCommand      `cmd:"" help:"Run any command on each of a scenario's peers, behind its emulated link."`
	Check     labCheckCommand     `cmd:"" help:"Judge a run against the four promises, and score it."`
	Timetable labTimetableCommand `cmd:"" help:"Say where the time of a run's steps went."`
	Soak      labSoakCommand      `cmd:"" help:"Run random faults of every kind for a while, and judge the run."`
	Sim       labSimCommand       `cmd:"" help:"Run the protocol through made-up faults in a simulator that replays from a seed."`
	Crowd     labCrowdCommands    `cmd:"" help:"Load real coordinators with thousands of volunteers that move no vectors."`
	Draw      labDrawCommand      `cmd:"" help:"Print the scenario of a swarm drawn at random."`
	Floor     labFloorCommand     `cmd:"" help:"Print the least time in which a scenario's starting swarm could average."`
	Calibrate labCalibrateCommand `cmd:"" help:"Check that the emulated network delivers the rates, round trips and rough lines asked of it."`
	Liar      labLiarCommand      `cmd:"" hidden:"" help:"Run a peer that negates the means of its slices when the lab says so."`
	Sweep     labSweepCommand     `cmd:"" hidden:"" help:"Clean up after the lab that started this process."`
}
