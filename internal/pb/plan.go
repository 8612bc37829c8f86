package pb

// StagesByPeer says in which stage a plan puts each of its peers. A nil plan has none.
func (p *Plan) StagesByPeer() map[uint64]int {
	stages := map[uint64]int{}
	for index, stage := range p.GetStages() {
		for _, group := range stage.Groups {
			for _, id := range group.Peers {
				stages[id] = index
			}
		}
	}
	return stages
}

// FirstStepIn is the step from which the plan's seats hold in a stage.
func (p *Plan) FirstStepIn(stage int) uint64 {
	if stage < len(p.GetStageFirstSteps()) {
		return p.StageFirstSteps[stage]
	}
	return p.GetFirstStep()
}
