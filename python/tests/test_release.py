import importlib.metadata

from swarmweave import daemon


def test_the_binary_and_the_package_have_one_version(monkeypatch):
    monkeypatch.setenv("SWARMWEAVE_VERSION", "0.1")  # as images often set; it is no flag
    assert daemon.run("--version").split()[:2] == ["swarmweave", importlib.metadata.version("swarmweave")]
