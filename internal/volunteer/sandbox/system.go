package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// systemFolders have programs and libraries, and what the kernel tells of the hardware.
var systemFolders = []string{"/bin", "/lib", "/lib32", "/lib64", "/nix/store", "/proc", "/sbin", "/sys", "/usr"}

// systemPatterns leave out most of /etc and /opt, which may have secrets.
var systemPatterns = strings.Fields(`
	/etc/alternatives /etc/ca-certificates /etc/crypto-policies /etc/gai.conf /etc/group /etc/host.conf /etc/hosts /etc/ld.so.*
	/etc/localtime /etc/mime.types /etc/nsswitch.conf /etc/OpenCL /etc/os-release /etc/passwd /etc/pki/ca-trust /etc/pki/tls/certs
	/etc/pki/tls/*.* /etc/protocols /etc/python3* /etc/resolv.conf /etc/services /etc/ssl/certs /etc/ssl/*.* /etc/uv
	/opt/amdgpu* /opt/cuda* /opt/intel /opt/nvidia /opt/rocm* /run/NetworkManager/resolv.conf /run/opengl-driver /run/systemd/resolve`)

var devicePatterns = strings.Fields(`/dev/accel /dev/dri /dev/dxg /dev/full /dev/kfd /dev/null /dev/nvidia* /dev/random /dev/urandom /dev/zero`)

func matching(patterns []string) (paths []string) {
	for _, pattern := range patterns {
		found, _ := filepath.Glob(pattern) // they are well formed
		paths = append(paths, found...)
	}
	return paths
}

// namedByVariables are the libraries and certificates that the user has chosen.
func namedByVariables() (paths []string) {
	for _, name := range []string{"LD_LIBRARY_PATH", "SSL_CERT_FILE", "SSL_CERT_DIR", "REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"} {
		paths = append(paths, filepath.SplitList(os.Getenv(name))...)
	}
	return paths
}

var cacheVariables = strings.Fields(`XDG_CACHE_HOME XDG_CONFIG_HOME XDG_DATA_HOME XDG_STATE_HOME XDG_RUNTIME_DIR UV_CACHE_DIR PIP_CACHE_DIR
	HF_HOME HF_HUB_CACHE HF_DATASETS_CACHE TORCH_HOME TORCHINDUCTOR_CACHE_DIR TRITON_CACHE_DIR CUDA_CACHE_PATH`)

// movedHome drops the variables that name caches which the program could not write. It then keeps those in its home.
func (s *Sandbox) movedHome(env []string) []string {
	return slices.DeleteFunc(slices.Clone(env), func(variable string) bool {
		name, path, _ := strings.Cut(variable, "=")
		return slices.Contains(cacheVariables, name) && !slices.ContainsFunc(s.Allowed.Write, func(folder string) bool { return isWithin(path, folder) })
	})
}

// OfPython lists the folders of an installation. Its prefix may be a home's .local, which has others too.
func OfPython(prefix string) (paths []string) {
	for _, name := range []string{"bin", "include", "lib", "lib64", "libexec", "pyvenv.cfg", "ssl"} {
		paths = append(paths, filepath.Join(prefix, name))
	}
	return paths
}
