-- Registers Freezeframe with nvim-dap. `freezeframe` must be on PATH.
local dap = require("dap")

dap.adapters.freezeframe = {
  type = "executable",
  command = "freezeframe",
  args = { "dap" },
  -- A launch may have to start a local cluster.
  options = { initialize_timeout_sec = 60 },
}

dap.configurations.yaml = {
  { type = "freezeframe", request = "launch", name = "Debug workflow", workflow = "${file}" },
  {
    type = "freezeframe",
    request = "attach",
    name = "Attach to run",
    workflow = "${file}",
    run = function()
      return vim.fn.input("Run: ", "r-")
    end,
  },
}
