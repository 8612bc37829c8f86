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
