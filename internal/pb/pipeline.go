package pb

// RoomBytes is the size of activation for which peers have room, whatever the edition's codec.
func (p *Pipeline) RoomBytes() int { return int(max(p.GetActivationBytes(), p.GetUncodedBytes())) }
