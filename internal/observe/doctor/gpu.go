package doctor

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"github.com/commonweal/swarmweave/internal/volunteer/gpus"
)

// PyPI's PyTorch is built for CUDA 13, which needs such a driver, and has kernels from this compute capability on.
// A run may lock another build, so less is only a warning.
const leastDriver, leastCapability, bfloat16Capability = 580, 7.5, 8.0

// judgeGPUs takes what the driver says of those that a trainer would use, and the least that a stage takes, or 0.
func judgeGPUs(cards []gpus.Card, failure error, stageBytes uint64) (findings []Finding) {
	const onProcessor = ", so a trainer would use the processor, which is far slower"
	const install = "Install NVIDIA's newest driver, and restart the machine. Under WSL, install it in Windows alone."
	switch {
	case errors.Is(failure, exec.ErrNotFound):
		return []Finding{{"gpu", Warning, "there is no NVIDIA driver" + onProcessor, "Other makers' GPUs are not looked for. If it has one of NVIDIA's: " + install}}
	case failure != nil && strings.Contains(failure.Error(), "version mismatch"):
		return []Finding{{"gpu", Warning, fmt.Sprintf("the driver says %q%s", failure, onProcessor), "It has been updated. Restart the machine."}}
	case failure != nil:
		return []Finding{{"gpu", Warning, fmt.Sprintf("the driver says %q%s", failure, onProcessor), install + " A container must be given the GPU."}}
	case len(cards) == 0:
		return []Finding{{"gpu", Warning, "no GPU with memory of its own is visible" + onProcessor, "Check CUDA_VISIBLE_DEVICES."}}
	}
	for _, card := range cards {
		findings = append(findings, judgeCard(card, stageBytes))
	}
	driver := Finding{Check: "driver", Grade: Good, Found: "NVIDIA's " + cards[0].Driver + " runs CUDA 13"}
	var major int
	if _, err := fmt.Sscanf(cards[0].Driver, "%d", &major); err != nil || major < leastDriver {
		driver = Finding{"driver", Warning, fmt.Sprintf("NVIDIA's %s is older than %d, so today's PyTorch finds no GPU and uses the processor", cards[0].Driver, leastDriver), install}
	}
	return append(findings, driver)
}

func judgeCard(card gpus.Card, stageBytes uint64) Finding {
	finding := Finding{Check: "gpu", Grade: Good, Found: fmt.Sprintf("%s has %s, of which %s is free", card.Model, megabytes(float64(card.Bytes)), megabytes(float64(card.FreeBytes)))}
	if stageBytes > 0 {
		finding.Found += fmt.Sprintf("; a stage takes %s and its activations", megabytes(float64(stageBytes)))
	}
	switch {
	case card.Capability > 0 && card.Capability < leastCapability:
		finding.Grade, finding.Remedy = Warning, fmt.Sprintf("Its compute capability is %.1f, and today's PyTorch needs %.1f: a GTX 1650, an RTX 2060 or later. "+
			"Ask the organiser whether the run has an older build.", card.Capability, leastCapability)
	case card.Bytes < stageBytes:
		finding.Grade, finding.Remedy = Warning, "That is too little. If the machine has a larger GPU, choose it with CUDA_VISIBLE_DEVICES."
	case card.FreeBytes < stageBytes:
		finding.Grade, finding.Remedy = Warning, "Close the programs that use its memory, unless that is this volunteer. `nvidia-smi` lists them."
	case card.Capability > 0 && card.Capability < bfloat16Capability:
		finding.Remedy = "It has no bfloat16, so it will be slower than newer cards."
	}
	return finding
}
