package quick

import (
	"testing"
	"time"
)

func TestAnAlarmRingsForTheEarliestTimeOverAndOver(t *testing.T) {
	bell := make(chan struct{}, 1)
	alarm := NewAlarm(func() {
		select {
		case bell <- struct{}{}:
		default:
		}
	})
	defer alarm.Stop()
	for i := range 50 {
		at := time.Now().Add(time.Duration(i) * 100 * time.Microsecond)
		for now := time.Now(); now.Before(at); now = time.Now() {
			alarm.Set(now, now.Add(time.Hour))
			alarm.Set(now, at)
			select {
			case <-bell:
			case <-time.After(time.Minute):
				t.Fatalf("alarm %d did not ring", i)
			}
		}
	}
}
