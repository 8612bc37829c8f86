package pb

import (
	"google.golang.org/protobuf/proto"
)

// ShallowCopy returns a message whose fields may be replaced. What they hold is shared with the original.
func ShallowCopy[M proto.Message](original M) M {
	copied := original.ProtoReflect().New()
	for field, value := range original.ProtoReflect().Range {
		copied.Set(field, value)
	}
	return copied.Interface().(M)
}
