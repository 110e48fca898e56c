find_package(ZLIB REQUIRED)
find_package(AWSSDK REQUIRED COMPONENTS s3)
nearjoin_layer(store nearjoin_base aws-cpp-sdk-s3 aws-cpp-sdk-core AWS::aws-crt-cpp)
