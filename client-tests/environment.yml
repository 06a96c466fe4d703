# The Python tools of bin/test-clients.
channels:
  - conda-forge
dependencies:
  - python=3.12.15
  - opensearch-py=2.5.0
  - pytest=9.1.1
  - mypy=1.20.0
  - ruff=0.16.9
  - pyyaml=6.0.3
