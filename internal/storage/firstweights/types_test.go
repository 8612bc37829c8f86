package firstweights

import "testing"

func TestATrainerNeedNotBeTorchsToNameItsTypes(t *testing.T) {
	for name, want := range map[string]string{"torch.float32": "F32", "float32": "F32", "f32": "F32", "bfloat16": "BF16", "int64": "I64", "BF16": "BF16"} {
		if got := inFile(name); got != want {
			t.Errorf("%q is taken for %q", name, got)
		}
	}
}
